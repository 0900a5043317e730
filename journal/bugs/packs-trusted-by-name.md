# A replica was ready without most versions after a change to a smaller model

`consensus/smaller_model_loses_packed_versions`, and five scripts of the same cause. Found by three models testing release 0.4.

**Symptom.** After `set-policy` or `rollback` to a smaller model, three orderly disk replacements lost 180 of 290 versions. Any change of size
stored the history twice, and a pack of 128 large manifests was built in memory several times over.

**Cause.** Every pack's range followed from the latest model's size, and a file with the expected name counted as having that range.

**Fix.** Catch-up and the packer read the range from each pack's index. A pack ends at 64 MiB of blobs or before a multiple of 128, and is never built
again. A rejoining replica asks a peer for its ranges. A pack that replaces a longer one of its name first turns the difference into single files.
A start fills a gap that 0.4 left from any peer. [The design](../packs.md#ranges-from-the-index) has the alternatives.

**Cost.** The packer reads each version once more. Peers of 0.4 list no ranges, so a disk that is replaced during the upgrade copies single files.
Nothing is packed before the takeover. The second copy that 0.4 has already stored stays.

**Test.** `tests/coordinator/storage/test_pack_ranges.py`, and `test_each_replaced_disk_has_everything_after_the_model_size_has_changed` in `tests/faults/test_packing.py`.
