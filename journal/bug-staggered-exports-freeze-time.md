# Long exports at different minutes stop the consortium's time (open)

Found in process by a model fixing the clocks. Not reproduced on real processes.

- **How it showed.** Three hourly banks export 20 minutes apart, and one stops. It is not `stale` 12 hours later. With the same minute it is.
- **Cause.** One bank's delivery does not move the median, so its offset absorbs the whole lead. The next bank is then alone again, and the time never advances.
- **Attempt.** Without a jump, the offset followed only the part of a lead beyond the feed's own last advance. That passed this test and the other
  29 tests of the coordinators' clocks. It was not kept: a healthy feed's shift can then stay at one period, which the rules for jumps and returns
  do not expect, and that was not tested. It is the fix that is left to try.
- **Test.** `test_dead_feed_among_hourly_exports_is_stale[1200]` in `tests/detection/test_opening_hours.py` is a strict xfail.
