# The encoding of categories changed without a migration

`operations/upgraded_bank_keeps_old_category_codes` and `operations/upgrade_reverts_account_update`. Found by a model testing release 0.4.

**Symptom.** After the upgrade from 0.3, old accounts kept the earlier code of a category such as `1.50`. With `account_updates`, an account whose latest row had such a category
silently got its previous row back.

**Cause.** 0.4 changed the encoding, but not `READER_VERSION`. Its migration of the row order found 0.3's rows by a hash of their encoded values, and so missed those rows.

**Fix.** `READER_VERSION` is 4, so every bank reads its files once more. A saved row whose hash matches nothing is identified by its part, its id and its order there, if the file is
unchanged. That works for any change of an encoding. Keeping 0.3's encoder beside the new one would have covered only this one.

A store of reader version 3 does not count as `is_outdated`, because its keys are today's. Otherwise every upgraded bank would lose its repair and its previous export.

**Banks that 0.4 has damaged.** 0.4 deleted 0.3's order, and only the order of the parts remains. Where an id's inherited row is not the last in that order, in a table with
categories, the client reports a conflict and keeps the value. It cannot apply the later row, which may also be an old copy that 0.3 had rightly ignored.

**Not repaired.** Examples that 0.3 captured keep their codes until they expire: the files no longer have those rows. If every file with such a category gets a new modification time during the
upgrade from 0.3, its rows count as edits.

**Cost.** One full read at the upgrade.

**Test.** `tests/upgrade/test_category_codes.py`, which runs 0.3 and 0.4
