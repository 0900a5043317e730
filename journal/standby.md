# A standby client, and a bank's backup

## Problem
The three largest banks can block the quorum. Each ran on one machine, with training examples that nothing can rebuild.

## Who sends the update
| Option | Why not |
|---|---|
| A lease at the coordinators | A paused holder still sends after its lease, so two active clients must be safe anyway |
| Both send, and the first counts | The reporting client would change in every round, and so would the matching session |
| The replicas' notice of duplicate clients ends a takeover | It lasts 11 minutes, so a second failure would leave every other round empty |
| **The standby watches the bank's entries** | Chosen. It needs no state at the coordinators, and a restart begins passive |

A standby that is faster than the primary never loses a race, and would never yield. So a refused primary raises a counter in
the shared directives.

## Two numberings of snapshots
A stream's evidence already counted once, by the cursor's time. Windows and undated appends count by a random snapshot id, so a takeover
would have counted the last one again. Both clients now publish a keyed digest of the transfers. Assuming that the other client's
entry describes one's own current snapshot was the alternative; it drops a window that arrives during the takeover.
A bank without a standby keeps its ids, so the first start of a standby counts one window again, as a lost state directory does.

An incident without an onset names its examples by snapshot numbers. If the standby's snapshot 3 had opened one, a primary at snapshot 500
would have deleted the examples of snapshots 3 to 500. Continuing the primary's numbers fails if the standby has never seen them, so the
standby uses a disjoint range. A number of the other client that cannot be matched deletes nothing.

## Erasures and pins
The two machines share only the kit and the coordinators, and a restore after the loss of both disks needs a third copy. An update's
entry would keep the encrypted ids for good, and the mailbox forgets. So each bank has one encrypted record that merges as a set union.
The first version stored it in etcd, where one bank that wrote in a loop added 214 MiB in 25 s, and a replica's restart took 17 s instead of 3.
