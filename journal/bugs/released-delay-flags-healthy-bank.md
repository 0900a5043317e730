# The release of delayed payments flagged healthy banks

Found by a model that added [a delay at the clearing house](../count-false-alarms.md#a-delay-at-the-clearing-house) to the tests' network.

- **How it showed.** `missing_rows` or `extra_rows`, 7 times in 12 runs of 8 banks with 5% to 55% of the payments delayed.
- **Cause.** During the delay a bank lacks credits and has extra debits, and during the release the opposite. A window over both had a small mean of the same sign in both directions, which no single slot had.
- **Fix.** In each slot, a significant opposite difference in one direction offsets that of the other. Those runs now have no incident, and 24 on unused seeds have none, against 20 before. Doing that only for `missing_rows` left 14 of `extra_rows`.
- **Cost.** None [measured](large-part-hides-a-fault.md#measurements).
- **Test.** `test_delay_at_the_clearing_house_opens_no_incident`.
