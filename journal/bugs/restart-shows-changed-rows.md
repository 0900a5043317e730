# A restart showed whether the bank's rows had changed

Found by a model that compared the privacy section of `docs/matching.md` with that of 0.4.

**Symptom.** In 0.4, a restart and a correction both sent the history. Then a bank with unchanged rows [continued its streams](../matching-start.md), with 0.03 MB of hashes in place of 2.5 MB.
So its counterparties, and the replicas by the sizes, could tell that no part of its last seven days had changed. They learned no row and no count. No release has this.

**Why the small restart cannot hide it.** The sizes hide a change only if both cases are large, or both are small.

- *Both small* means that a corrected history is not sent before the pair's renewal, in one to two weeks. After a correction that spells all ids differently, the peers would keep a baseline
  under which all rows match, while the bank finds the pair unusable and explains nothing. A few such banks would flag healthy ones. After an acceptance, the same holds for the accepted difference.
- A sketch of the difference with a fixed size needs the earlier history at the peer, which keeps only 36 hours, and overflows with a large correction.
- A checkpoint of the pair's own rows would tell a peer only what it could compare in 0.4. But the replicas would then see which pairs a fault had affected, which is worse.
- Sending the history at a random share of plain restarts still lets a small one prove that nothing has changed.

These were rejected by argument, and not built.

**Fix.** *Both large*: every stream starts with the history. The checkpoints, their two envelope fields and the rows that replaced a history are gone. Commit 5e7e40ce has their last form.

**Cost.** `python -m benchmarks.matching.hub --rows 990 --days 7 --references`, one run each: a restart among 400 banks sends 5.2 MB in its first eight rounds, in place of 1.6 MB.
A first start sends 6.4 MB in both. If 30% of the banks restart, 51% of the histories travel in place of 30% (calculated), and the peers learn those pairs' baselines again.
That exposed [a false alarm](restarted-minority-flags-a-bank.md).

**Test.** `test_sizes_do_not_show_whether_the_rows_of_a_restarted_bank_have_changed`
