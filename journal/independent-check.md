# The independent check of release 0.4

The reviewer wrote none of the product's code.

## Question for separate machines

A killed process keeps its page cache, so one machine cannot show a missing fsync. The last run with real power losses was on 0.2.
Since then came checkpoints, demotion records, HTTP workers, the mailbox, scoring epochs and store deltas. Does everything that was
acknowledged survive when all replicas, or all banks, lose their unsynced writes at once, also while a machine is lost or being replaced?

The smallest answer needs three machines for the replicas and one for the banks. Five replicas fit on three as 2, 2 and 1, so that a
lost machine is the largest minority. A consortium whose replicas skip every `os.fsync` is the control: it must fail.
