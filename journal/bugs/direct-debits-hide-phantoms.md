# Beside direct debits, matching misses phantoms below their share

Open. Found by a model. It is a cost of [expecting unknown collectors](bug-unknown-collectors-flag-payers.md).

**Symptom.** A bank has 10% of phantoms, and 20% of its credits are direct debits of rare collectors. Matching opens no incident in 55 slots, of which 30 follow a settlement. Without the direct debits, it needs at most 6 (one seed).

**Cause.** Unmatched credits are tolerated up to the unknown collectors' share on the peak day. Those that a settlement has passed are no full evidence: see [who books first](../who-books-first.md#unknown-collectors).

**Test.** `test_phantoms_of_10_percent_are_flagged_beside_rare_collectors` in `tests/matching/test_direct_debits.py`. It passes without direct debits, and is an expected failure with them.
