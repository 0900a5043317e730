# Phantom credits of a few accounts passed for a new collector's

Found by a model reviewing [the collectors](../who-books-first.md).

**Symptom.** At a bank with direct debits, invented credits of three accounts were never flagged.

**Cause.** An unknown account's unmatched credits counted once in 3 hours, for as long as they went on.

**Fix.** They all count once a settlement has passed the first: a quarter of a peak day's direct debits has matched among later credits. A true collector is known by then.

**Cost.** A new collector that books days earlier than all others of its bank, and continuously, can be flagged. A model that tested the fix showed that: three new collectors with 27% of the credits and a lead of a day, beside known ones that settle every 2 hours,
opened a `phantom` incident after 8 hours. They had opened none before the fix. With settlements every 6 hours they had none within 9 hours. That is an expected failure.

**Open.** The wait remains: 3 hours without direct debits, and else until the next settlement. Hashes cannot shorten it. `test_timing.py` has four new collectors that must flag
nobody for 30 slots, and three accounts with phantoms of 15 slots, which is an expected failure. Both are unmatched credits of a few accounts from all peers.

**Test.** `tests/matching/test_direct_debits.py`
