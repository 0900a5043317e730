# A punctual daily export was `stale` on Tuesday

`detector13/daily_exports_flagged_stale_on_tuesday`, found by a model testing opening hours. The [weekly pauses](bug-weekend-pause-hides-dead-feed.md) caused it.

- **How it showed.** Two banks with weekends exported daily, and a third hourly. One of the two had trust 0.01 from Tuesday 07:00.
- **Cause.** A step of the time beyond the routine pause set the feed's pause to two thirds of that, also when it was less. The bank's own export on Monday had made the step.
- **Fix.** The rule only shortens a pause. No cost is known.
- **Test.** `test_time_step_of_a_feeds_own_delivery_adds_no_pause`.
