# A restart at a part that is dated ahead paused matching for an hour

Found by a model with four real clients. It came with [judging a downtime's rows](restart-misses-an-append.md), and no release has that.

**Symptom.** The last part at a bank's restart was 20 standing orders, dated 30 days ahead. The bank had no verdict in the next 12 parts, so 30% of wrong amounts were flagged in their 11th part.

**Cause.** The last part dates the end of the history, as it must after a weekend. So the history had no booked row, and all live rows were too old. Only 12 such appends started the exchange again.

**Fix.** While at most one append has confirmed the data clock, one stale append ends the exchange if the rows now end over 36 hours sooner.

**Cost.** Two parts have no verdict, and the pairs exchange their histories once more.

**Test.** `test_restart_at_a_part_that_is_dated_ahead_costs_two_parts`
