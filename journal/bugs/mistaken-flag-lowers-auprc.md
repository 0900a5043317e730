# A mistaken flag can lower a healthy bank's AUPRC (open)

Known since 0.4, and measured again by a model that wrote its expected failure.

- **How it showed.** A healthy bank that is flagged without a clean history fits a correction for no fault. On small synthetic banks with 300 labels, that cost 5 of 10 from 0.026 to 0.061 of AUPRC.
  The earlier measurement, on other banks, had one loss of 0.008.
- **Cause.** The bank's own labels can confirm a correction that harms its other accounts.
- **Fix.** None was attempted.
- **Test.** `tests/learning/test_mistaken_flag.py`, an expected failure.
