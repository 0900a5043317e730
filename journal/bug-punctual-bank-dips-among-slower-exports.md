# A punctual bank's trust dips among slower exports (open)

`detector5/punctual_bank_dips_among_slower_exports`, found by a model testing the detector.

- **How it shows.** In a new consortium whose other banks export every 30 minutes, a bank with 5-minute parts has trust 0.25 after some of
  their deliveries, until its next part. No incident opens.
- **Cause,** by reading. Its period was learned while the consortium's clock followed it alone; that clock then moves in steps of 30 minutes.
- **Fix.** Not attempted. A feed whose own time has reached that clock should not be overdue.
- **Test.** `test_punctual_feed_keeps_its_trust_among_slower_ones`, a strict xfail.
