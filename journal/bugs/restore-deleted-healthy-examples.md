# An incident's close deleted the healthy examples of a restored backup

Found by a model testing the candidate of release 0.5.

**Symptom.** After a lost state, `restore-bank --replace` during an open `features` incident made its close delete 328 of 4,498 healthy examples.

**Cause.** Each graph store numbers its snapshots from 1. `_record_faulty_snapshots` looked up the incident's numbers among those of the backup.

**Fix.** When the graph store does not continue from the examples' snapshot, their numbers are discarded. They apply a last time only to an incident
that the examples have recorded, or whose entry has the id of one of their two latest snapshots. The snapshot of an entry with an open incident
counts as flagged even if its number is below the incident's first. The same case now deletes 0 of 4,693.

**Cost, still open.** If the last snapshot before a backup or a lost graph store was the incident's first, and the entry no longer has its id,
its faulty examples are kept. Trusting an incident that begins at exactly that number was rejected: it deletes every example of a backup of
snapshot 1 when the new store's snapshot 1 is flagged. A fix needs the id of `first_snapshot` in the incident.

**Test.** `tests/client/state/test_restored_snapshot_numbers.py`, with an expected failure for the open case.
