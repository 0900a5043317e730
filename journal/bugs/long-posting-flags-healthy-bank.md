# A long batch of most banks flagged a bank without one

Found by a model in a [replay of the counts](../count-false-alarms.md#open).

- **How it showed.** `missing_rows` at the end of a payday. That replay was not repeated. In the tests' network, 9 to 11 of 12 banks that post 0.7 to 2 times their usual rows for 90 minutes flagged healthy banks in all 8 runs.
- **Cause.** A burst was measured against the median of the last hour, which it became after half an hour. Its marks then ended at all banks at once.
- **Fix.** A burst stays out of that median for two hours. A real rise in payments loses its marks as [a surge](large-part-hides-a-fault.md).
- **Result.** Of 16 runs on unused seeds, none has an incident. 1 of 24 on three tuning seeds still flags a bank, with postings of 0.7 times the usual rows, which are near the limit of a burst.
- **Cost.** A lasting rise that is not recognized as a surge is left out for 2.5 hours, not half an hour. On unused seeds, 1.3% fewer slots had a score.
- **Test.** `test_postings_of_most_banks_for_90_minutes_open_no_incident`, with the remaining case as an expected failure.
