# K39: what has never been run (open)

A model reading the manual listed these. None has a test, since each needs something that was not available.

| Item | State |
|---|---|
| The container and the systemd units | Not run: the machine had no container engine, and systemd was not its init. With the path of an installed `fedspectra`, both units pass `systemd-analyze verify` 252 without a message; a misspelt setting gave one |
| etcd 3.5.37, and live changes on 3.5 | Not run: Debian has 3.4.23, and the newest conda-forge build on offer was 3.4.16, also at two later looks |
| The whole suite on 2 cores | Not run. The slow-replica test alone did not finish there within 100 s on a busy machine |
| `explain` and a whole sweep at 40M accounts | Not run: they need an otherwise idle machine |
