# A bank whose latest part grows had no matching, and counts only by days

Found by a model that reviewed the handling of late evidence.

**Symptom.** A bank that rewrites today's file with each export never had a matching score, and no count by slot.

**Cause.** Both recognized new rows by the parts' digests. A replaced part was a correction: matching ended its exchange and waited for an append, and the timeline saw no stream.

**Fix.** `graph/appends.py` keeps a key per row of the latest part. If the next snapshot has all of those, in any order, its other rows are an append. Matching and the timeline both use it.
The timeline treats those rows as a part, and the counts keep their observed lateness. A changed or missing row is still a correction.
The evidence queue also took a replacement for a correction if a round without an export had preceded it; it now counts snapshots.

With four real clients, one of which rewrote a part sorted newest first, that bank had slot counts and no flag in 14 healthy exports, and was flagged in the second export with 30% wrong amounts.

**Cost.** The latest part is hashed twice per export, and its keys take 16 bytes per row. A bank that appends stops that after three appends. A part of over 16 million rows gets no keys.
The counts of a growing bank are computed again with each export, as before. If earlier rows move, matching lists no rows for repair, since its positions would name other rows.

**Rejected.** Comparing only a prefix misses sorted files. Keeping the earlier graph, as the stream's monitor does, would keep its deleted files on the disk.

**Tests.** `tests/matching/test_growing_parts.py`, `test_late_evidence_is_sent_although_each_export_replaces_a_part`
