# A duplicated history ended its own incident (partly open)

`detector3/duplicated_window_closes_incident`, found by a model testing the stream's rework.

- **How it showed.** Half of a bank's rows were loaded twice. The incident closed with the next export, and trust returned to 1.
- **Cause.** The copies were scored in the present slot. That alarm superseded the window's, and ended with the next healthy slots.
- **Fix.** `remove_reloaded_rows` leaves a rewrite's old rows to the window tests if they reach 5% of the window and span
  over 6 hours. The first attempt did so for every bank, but the window of a bank that appends is not tested for
  identical rows, so copies without repeated ids opened no incident at all. It now applies only after a full export, or
  if ids repeat. The coordinators' rule is unchanged.
- **Open.** At a bank that appends, copies without repeated ids still give only a short incident. Reloads under 5% or
  6 hours, and those of rows with dates only, are also still scored in slots.
- **Cost.** One more sample of the window after such a rewrite; not measured. No format changes.
- **Test.** In `tests/detection/test_open_regressions.py`: `test_incident_stays_open_while_full_exports_have_duplicated_history` and
  `test_trust_stays_low_while_the_window_has_duplicated_history`, whose case `without_ids` is a strict xfail. The latter
  now reports window statistics, as a client does, and has its history in one part.
