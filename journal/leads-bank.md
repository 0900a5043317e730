# Leads: detector, bank and input files

Tried at 09fe4e6 on real client and replica processes, mostly with one replica. Two finds use the Python API. Each
`bank2/NAME` showed its bug at least twice, and its control passed.

## Detector

| Lead | Result |
|---|---|
| Daylight saving time | Reproduced for changes at 23:00, in both directions (`bank2/daylight_saving_at_23_flags_bank`). 24:00 to 23:00, 04:00 to 03:00 and 02:00 to 03:00 open no incident; the last lowers trust to 0.5 briefly |
| Small banks at a month's end | Not tried: the harness's traffic has no monthly pattern |
| False incidents after accepted duplicates | Reproduced with two seeds, once as `phantom` and once as `drop` (`bank2/accepted_duplicates_flagged_as_phantom`) |
| An acceptance covers a later daily drop | Reproduced for a drop 12 hours later (`bank2/acceptance_covers_later_daily_drop`). One 36 hours later is flagged |
| A new column during a drop | Reproduced while a third of the window is healthy (`bank2/new_column_closes_drop_incident`). With no healthy row left, the incident stayed open, also through 25 clean parts (one run, no control) |
| A restore during a reconciliation incident | Not reproduced in four runs: 5 banks, a 25% drop for 3 or 8 days, a restore from a backup, then up to 5 more faulty days. The bank stayed flagged, and clean rows closed the incident. Its rate fell to 0.16-0.19, against 0.23-0.25 after a restart, so part of the fault seems to enter the baseline. Messy records were not tried |
| `flat_hubs` with uniform degrees | Reproduced: 3 incidents in 72 exports, and 9 in 96 (`bank2/uniform_degrees_flagged_as_drop`) |
| A healthy bank under kills and pauses | Not reproduced with 8 kills and 4 pauses of the client during deliveries. Full disks were not tried |
| Banks without timestamps | No find: duplicates were flagged, also across a restart and when delivered during a coordinator outage |
| Sliding windows | No find in 5 healthy days and 4 days of scaled amounts, with a restart in each |
| Windows over 4M rows | No find at 4.4M rows: healthy parts passed, and duplicates were flagged and closed with the right times |
| `round_stalled` and `replica_down` | No time |

New, from combining two events: `bank2/accounts_incident_erases_row_fault_onset`,
`bank2/accounts_fault_renames_row_incident` and `bank2/forward_shift_incident_ends_in_future`.

Seen once, without a script: two hours after a shift of +5 hours was fixed, a shift of -5 hours went unflagged for
20 parts, and its end opened a `drop` incident whose onset preceded both.

## Bank

| Lead | Result |
|---|---|
| A full-window incident keeps its examples | Reproduced (`bank2/full_export_incident_keeps_examples`) |
| Scores below 1e-6 with dated labels | Reproduced if the first labels share one date, or all precede the window (`bank2/one_label_date_gives_zero_scores`) |
| A client start beside `predict` | Reproduced (`bank2/client_exits_beside_predict`) |
| A future modification time | Reproduced, also after the file's deletion and a restart (`bank2/future_mtime_disables_stale_probe`) |
| 3e38 in a feature | The `labels` diagnosis is reproduced (`bank2/huge_feature_values_flag_labels`). The AUPRC on the training labels fell only from 0.96 to 0.84 |
| The 5 s download timeout | Reproduced behind a slow proxy: scores differ by 0.12 (`bank2/slow_link_changes_live_scores`) |
| `set-policy` resets the mean of eight versions | Not run. The code does so for live scores and `predict` alike, and the promise is "up to 8" |
| No alert on `step_failures_total` | Confirmed by reading `bank.rules.yml`; no script |
| `timestamp` mapped to an account id; `MemoryError` in training; a repair after a rollback | No time |

## Input files

| Lead | Result |
|---|---|
| pandas index and mixed column | Reproduced (`bank2/pandas_index_dropped`) |
| `12.500` in pipe-delimited parts | Reproduced (`bank2/grouped_parts_mix_decimal_separators`) |
| One part with rounded times | Reproduced unless it is among the first 64 parts (`bank2/rounded_times_in_grouped_parts`) |
| Wrong times without an error | All four reproduced, and YYMMDDHHMM too (`bank2/times_misread_without_error`). Once each, Windows FILETIME, YYYYDDD, YYMMDDHHMMSS and DDMMYYYYHHMMSS became step numbers, as "other numbers" are documented to |
| A Date feature beside `20200131` | Reproduced (`bank2/date_feature_mixes_scales`) |
| SAS's `.` as `dst` | Reproduced (`bank2/sas_missing_id_becomes_hub`) |
| Concatenated headers | Reproduced, also for a header in another case (`bank2/concatenated_header_read_as_row`) |
| An empty `_committed_*` file is cached | Reproduced on a running client (`bank2/empty_commit_log_is_cached`) |
| Deletion markers in accounts and labels | Reproduced (`bank2/deleted_labels_and_accounts_are_read`) |
| Misleading refusals of Delta tables | No time |

`bank.rules.yml` has since gained the alert `FedspectraStepFailed`, which `promtool test rules` checks.
