# Incidents had the wrong rate, kind, period or id

Found by models testing release 0.4 and the first commits of this round. The rows marked "rules" are in `weighting_rules` 5.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `full_size/phantom_rate_is_wrong` | A rate of 1 for 0.17 | `dormant_pairs` took an invented row for twice the mean value, which holds only if half of the pairs are new | Its published rate and error are divided by the excess that the slot's rows would have if they were invented. Its deviation is unchanged |
| `matching/later_fault_takes_earlier_onset` | A later phantom joined an incident of copies | A phantom always counted as a side effect | It is none if it starts 15 minutes after the last faulty slot (rules) |
| `clients/downtime_stretches_short_incident` | 30 minutes of copies lasted 3 days | A backlog was one export, whose healthy slots have no score | An export is one part, or the usual interval between two |
| `core/incidents_of_one_version_share_id` | The log lost an incident | Without onsets, two had one id | An incident records its `opening_index` |
| `core/clip_bound_ignores_baseline_rounds` | The bound came from the rounds before `fedavg` | The baselines did not store norms | They do (rules) |

`clients/pending_acceptance_hides_later_fault`: an acceptance removed every score of an offline bank's backlog, so a later fault became its baseline. The scores of
unrelated kinds now stay (rules; `tests/detection/test_acceptance.py`). A later phantom or drop is still accepted with it.

**Cost.** `verify` checks versions of release 0.4 from their suspicions onward. After `fidelity`, the baselines write a detector state in each round.

**Tests.** `tests/signature/stream/test_incident_extents.py`, `tests/detection/test_incident_reports.py`, `tests/weighting/test_baseline_norms.py`
