# A restart shows whether the bank's rows have changed (open)

Found by a model that compared the privacy section of `docs/matching.md` with that of 0.4.

**Symptom.** In 0.4, a restart and a correction both sent the history. Now a bank with unchanged rows [continues its streams](../matching-start.md), with 0.03 MB of hashes in place of 2.5 MB.
So its counterparties, and the replicas by the sizes, can tell that no part of its last seven days has changed. They learn no row and no count. An acceptance is in the manifests anyway.
A full history proves no correction: merged parts, a new key, a downtime of over 64 parts and a peer's own restart cause one too.

**Why the small restart cannot hide it.** The sizes hide a change only if both cases are large, or both are small.

- *Both small* means that a corrected history is not sent before the pair's renewal, in one to two weeks. After a correction that spells all ids differently, the peers would keep a baseline
  under which all rows match, while the bank finds the pair unusable and explains nothing. A few such banks would flag healthy ones. After an acceptance, the same holds for the accepted difference.
- A sketch of the difference with a fixed size needs the earlier history at the peer, which keeps only 36 hours, and overflows with a large correction.
- A checkpoint of the pair's own rows would tell a peer only what it could compare in 0.4. But the replicas would then see which pairs a fault had affected, which is worse.
- Sending the history at a random share of plain restarts still lets a small one prove that nothing has changed.

These were rejected by argument, and not built.

**The remaining fix** is *both large*: `can_resume=False` in `Exchange._replace_channels`, after which `checkpoints.py` and the backlogs can be deleted. By the figures of the start's journal,
a restart then sends 3.7 MB in place of 1.2 MB, and if 30% of the banks restart, 51% of the histories travel in place of 30%. A first start is unaffected.

**Test.** `test_sizes_do_not_show_whether_the_rows_of_a_restarted_bank_have_changed`, an expected failure. It passes with that change.
