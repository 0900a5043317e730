# The histories of a restarted third of its peers flagged a healthy bank

Found by a model that replayed `mixed_rails:4000` with 78 restarts, 13 of 40 banks at a time, once [every restart sent its history](restart-shows-changed-rows.md) again.

**Symptom.** A bank that had kept running got an incident for missing rows, which lasted 14 slots. None of the peers' recent credits was unmatched.

**Cause.** Histories are searched for an old fault if they are those of most pairs, since among a few counterparties even the best can lack some rows. But a restarted pair's baseline is
removed before its history arrives, so it was missing from the total, and a third passed for half. Release 0.4 has the same condition.

**Fix.** The usable histories must outnumber all other pairs: those with a baseline and those that are awaited. The same replay has no false alarm.

**Left.** A restarted bank does not count a running peer as awaited until that has answered, so it can first search the histories of those that restarted with it. No replay has shown an alarm from that.

**Test.** `test_histories_of_a_restarted_minority_are_not_searched_for_a_fault`
