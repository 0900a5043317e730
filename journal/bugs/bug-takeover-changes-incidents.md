# A change of the reporting client opened, closed or hid incidents

Found by a model testing the first commits of this round. Release 0.4 has the same code.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `clients/returning_primary_closes_incident` | An incident closed as fixed | The primary reported its snapshot from before its downtime | A client that follows the other one waits for its ingest, unless it has just read the same transfers |
| `clients/takeover_absorbs_dropped_export` | Half of an export was lost without a flag | The detector takes another `volume_origin` for an unchanged volume | A client that has the other one's export adopts that origin |
| `clients/takeover_withdraws_correction` | `fixed` became `rows_missing` | The standby had scored only the corrected rows | It adopts the share of an incident whose end it has missed |

**Cost.** A takeover waits for a slow ingest, and the bank misses those rounds. A client that has never had the other one's export still absorbs the difference.

**Tests.** `tests/client/test_report_continuity.py`, `tests/signature/stream/test_incident_extents.py`
