# An alert that was cleared and then confirmed stayed cleared (open in part)

`confirmed_alert_stays_cleared`, found by a model testing label deliveries. A regression of 30936b3. Release 0.2 was right.

- **Symptom.** An alert left `open.csv`, and another file gained its id with label 0 and then 1. Or a review cleared it, and it then moved to
  `confirmed.csv` with label 1. The label was 0 in both cases.
- **Cause.** The row with label 1 equals the alert, and moves between two files that shared no id, as at a shard boundary. It kept the alert's position.
- **Fix** of the first case. A row that follows a new row of its id in one file is new.
- **Cost.** Five more joins in an ingest that reads the whole table.
- **Test.** `tests/graph/test_rewritten_shards.py::test_last_appended_decision_wins_if_it_equals_a_removed_alert`.
  Of 82 seeded histories, none was wrong at 86cbbfc, all at 95c705e, and none now.
- **Open,** an expected failure in `test_cleared_alert_is_fraud_after_it_moves_to_the_confirmed_file`. Except for their names, the files equal two
  shards of a list of fraud labels whose boundary moves past a cleared account. `labelled_at` decides it.
- **Failed attempt.** A row counted as new if it left a file with only fraud labels for one whose name differs in more than digits and the last
  character. That fixed all 68 seeded histories of the open case, but broke 30 of 150 with shifting shards: lists of fraud labels whose shards
  have words as names. Reverting 30936b3 would break about 137 of them, the number that is wrong at 86cbbfc.
