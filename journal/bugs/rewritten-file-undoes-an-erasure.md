# A rewritten file makes an erased account a new customer's

Open. Found on real processes by a model that tested [the same case with a compaction](compaction-undid-an-erasure.md).

**Symptom.** A Delta table kept an erased customer's transfers. After a `DELETE` of other rows, 30 new examples showed the customer.

**Cause.** A file that `DELETE`, `UPDATE` or `MERGE` rewrites is a delivery, like any other rewritten file. So is a compaction whose commit the log has lost before a store first reads it.

**Why it is open.** No fix was tried. An erasure needs the customer's transfers removed, as docs/labels.md says.

**Test.** `test_deletion_of_other_rows_makes_no_erased_account_a_new_customer` in `tests/tables/sources/test_objects.py` is the expected failure.
