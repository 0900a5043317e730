# Rows with a lower rate close an incident from the history

Found by a model in a replay of `mixed_rails:4000`. It needs no restart.

**Symptom.** A fault of 2% at bank_038 lasts from the history to slot 181. Its incident closes in slot 35, and another opens in slot 92. In the test, 12% of copies in the history
and 2% since then close the incident in slot 8, and another opens in slot 18. Release 0.4 closes that one in slot 8 too.

**Cause.** `AlarmState.find_alarm` keeps a known fault until the rows refute the nearest of `FAULT_RATES`, and in part the next lower one. Rows with a far lower rate do that without being healthy.
At bank_038, the history's estimate has moved from 4.8% to 5.0% since commit b90055f4, which rounds to 7% in place of 3.5%. That is why it closed in slot 84 then.

**Tried.** With the known rate held at 3.5%, it closes in slot 84 again, which is still too early. Requiring the refutation of the lowest rate would delay every closing, and was not built.

**Fix.** A fault from the history stays open while the rows since its peak favor any rate over none, and takes that rate once they have an alarm's evidence.
That alone changed nothing, because the first six exports after a start tolerate late rows: they refute 12%, but cannot show 2%. So it also stays open for its first 14 slots.
Doubling every recovery of such a fault delayed five tested closings, and was dropped.

Of five other samples with 1.5% to 4% after 12%, four are one incident that ends within 4 slots of its fault, for three before. The fifth, at 2%, still closes and reopens:
14 slots in a row favored no fault. `mixed_rails:4000` was not rerun.

**Cost.** If the fault has ended by the start, its incident closes 7 slots later, with the same end.

**Test.** `test_incident_from_the_history_stays_open_at_a_lower_rate`, whose second sample is an expected failure.
