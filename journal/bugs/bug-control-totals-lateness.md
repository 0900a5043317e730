# Control totals closed incidents without evidence, and learned lateness wrongly

`matching/late_part_closes_control_total_incident`, `restart_closes_control_total_incident`, `one_backlog_disables_control_totals`,
`late_source_incident_never_closes` and `control_totals_prevent_repaired_trust`. Found by a model testing release 0.4.

| Symptom | Cause | Fix |
|---|---|---|
| A small backfill or a restart closed a continuing drop | No overdue difference counted as a correction | Differences that are not overdue yet keep the incident open, unless they are routine. Their ages count from the latest delivery, which old rows do not move back |
| One backlog hid drops for 5.5 days | It raised the mean late share of all hours | Half of the days must have that share too |
| An hourly source was flagged for good | No lateness was learned during an incident | Late rows in the deliveries of three of the last 12 hours are routine. One backfill is not |
| A complete repair of copies earned no trust | `source_surplus` counted as a second fault | It is exempt, like the other comparisons. This is in `weighting_rules` 5 |

**Cost.** A backfill that is spread over three hours raises the tolerance for up to 12 hours.

**Tests.** `tests/signature/test_source_totals.py`, `tests/detection/test_repaired_trust.py`
