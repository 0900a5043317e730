# A partly understood version decides the order

- **Found by** a model testing release 0.4.
- **Symptom.** `12.05.00 PM` beat `01.10.00 PM`, `labels_1201` beat `labels_0101`, and 31122025 in a version column beat 01012026. A version of 35 digits failed every ingest. A counter that restarted slightly lower was ignored.
- **Cause.** The digits were compared without their notation.
- **Fix.** Names can have twelve-hour times and offsets. Digits that are no time, a revision beside a time, and four digits with two plausible orders give no version. A counter that falls by 2 or more below all its numbers is a conflict. A version column is read as dates if the whole table has only those, and may not mix them with numbers. Integers of 29 to 37 digits are scaled into the stored type.
- **Cost.** A numbered file that is late, and lower than all others, is now a conflict. The case `[10, 2]` of `test_late_number_is_no_conflict` moved to the test of conflicts for that reason.
- **Test.** `tests/graph/order/test_name_versions.py`, `test_version_columns.py`
