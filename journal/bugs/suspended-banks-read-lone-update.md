# Suspended banks could compute a lone update

`consensus/suspension_reveals_sole_update`, `operations/suspended_banks_read_lone_update`. Found by models testing release 0.4.

**Symptom.** With one trained bank among five, of which three or four were suspended, every version revealed that bank's update to them.

**Cause.** The exception for fewer than three banks counted those of the quorum, and not those that can download.

**Fix.** It counts every unrevoked bank. `status` says that a `resume` ends the wait.

**Cost.** One active bank beside two suspended ones commits nothing, unless `min_contributors` is 1. A bank that is enrolled later can still read the versions of a consortium of one or two.

**Test.** `tests/coordinator/rounds/test_lone_update.py`.
