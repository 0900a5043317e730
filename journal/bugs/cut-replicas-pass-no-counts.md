# Two replicas that could not reach each other passed on no counts

Found by a model. It came with the [spread mailbox](../spread-mailbox.md).

**Symptom.** While the link between two replicas was cut, their banks got no counts or hashes from each other. The rounds went on.

**Cause.** Heartbeats go through etcd, so both stay healthy through the third, and both stay hosts. A batch had only the direct route, and its recipients were refused.

**Fix.** While a healthy host misses this replica's probes, a peer that answers them relays the batch. A batch that fails on a link whose probes arrive is
not relayed, because that would add to a queue. The hosts do not move, so no queued item is lost.

**Cost.** A relayed batch crosses the third replica's link in both directions. A replica of 0.4 does not relay.

**Test.** `tests/client/test_mailbox.py::test_replicas_that_cannot_reach_each_other_pass_items_on`
