# Four small bugs of scoring

Found by models testing release 0.4; the last two as leads.

| Bug | Cause | Fix and cost | Test |
|---|---|---|---|
| `state/clock_jump_freezes_scored_at` | Readers order by `scored_at`, so it could never fall below a future time | Files that are over a minute ahead are written again with earlier times, oldest first. That rewrites up to 1.25 passes once | `tests/client/scoring/test_directory.py` |
| `serving/concurrent_predict_reports_stale_data` | Any holder of the state's lock counted as a client | Commands take turns under `command.lock`, and try the state's lock again while they wait. A paused command in its ingest holds up the others | `tests/client/scoring/test_concurrent_commands.py` |
| The scoring epoch was deleted after 110 held versions | Epochs were deleted by age | They are deleted by their last use | `tests/client/scoring/test_epochs.py` |
| `predict` left the id `x;=1+1` unquoted | Only the comma counted as a separator | Text is quoted if any id has a semicolon or a tab | `tests/client/test_prediction.py` |
