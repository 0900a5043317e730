# `status` did not name the versions that no replica has

Found by a model. After the fix of [the packs](packs-trusted-by-name.md), only the logs named such a file.

**Cause.** A replica records a lost file by its digest alone, and `status` looked only for those of the open round.

**Fix.** The recovery, which visits each incomplete version at every start, remembers the version too. The round's `reason` names them and the remedy, until the files return.

**Cost.** The sentence is left out while a halt has the `reason`. A gap that a restore has bridged is named by `verify`.

**Test.** `tests/coordinator/storage/test_missing_copies.py`.
