# Matching flagged banks for who books first, for lags and for clocks

`matching/direct_debits_flag_collecting_bank`, `prompt_bank_flagged_beside_lagging_exports`, `fast_clock_flags_late_export` and
`total_alteration_hides_true_rows`. Found by a model testing release 0.4.

**Symptom.** A bank whose customers collect direct debits was flagged daily, and a prompt bank among lagging ones for good. The repair hid their true rows.
A fault that altered every row showed as phantoms alone.

**Cause.** A credit was expected to follow its debit. One watermark served all peers, on mixed machine clocks, and only matches advanced it.

**Fix.** [The design entry](../who-books-first.md) has the collectors, the lag per pair and the measurements. A peer's slots are converted to the bank's
clock. The watermark keeps its lag while exports have no matches. The repair releases a hidden row that matches late.

**Cost.** A collector's credits are no evidence. A row of the ledger has 28 bytes for 24, and the table of collectors up to 4 MiB. No message changes.

**Tests.** `tests/matching/test_timing.py`, `tests/matching/test_ledger.py`, `tests/client/test_repairs.py`
