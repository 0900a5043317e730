# Clock shifts that are missed or end early (open)

Found by a model reading the clocks, and reproduced in process. Each has a strict xfail in `tests/signature/stream/test_clock_limits.py`.

| Case | Cause | Fix left to try |
|---|---|---|
| An hour forward, at a bank with 15-minute parts among hourly ones, can give only a `drop` | The consortium's time moves hourly, so the shift shows in steps, which the offset follows | Hold the offset for one period after a reported jump. It must not flag the first bank to resume after a common outage |
| A shift before four pauses are recorded | The first deliveries may have been late, so the offset is not trusted | Trust it earlier for a jump back |
| A shift of one export period ends on a backfill. A lost stream state should do the same, but did not in four runs | The report equals that of a return, after which the order of exports leaves one period | Report the earlier jump again while the incident is open |
| A jump forward whose delivery spans as much as the two before it | It is taken for rows with the time of their batch | Take the period from more deliveries |
| A shift back by about one period of long exports | Its first export has the times of a second file, and the next those of a late feed | None known |

None was attempted: each earlier change of these rules flagged some healthy order of exports, and needs its own test run.

Scheduled payments in a window that is sorted by time have an xfail in `tests/signature/stream/test_future_rows.py`.
