# The mailbox dropped histories silently, and counts waited behind them

Found in the run of release 0.4 with 400 complete clients.

**Symptom.** 5.6 GB went into the mailbox and 4.9 GB came out. Its replica grew by 1.7 GiB, and matching had evidence only after 20 minutes.

**Cause.** One replica held every queue, dropped items beyond its capacity without telling the sender, and read any number of 4 MiB requests at once.

**Fix.** [A mailbox at every replica](../spread-mailbox.md), whose full queues refuse an item that the sender then keeps. A replica that is still
starting now answers a forwarded request with 503, where it logged a traceback.

**Cost.** During a start, a bank has connections to every replica.

**Tests.** `tests/coordinator/test_mailbox.py`, `tests/client/test_mailbox.py`
