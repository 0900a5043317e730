# Matching did not judge the rows of a downtime or a start

Found by a model in two runs of 400 complete clients, with rounds of 100 s and one part per 300 s.

**Symptom.** 120 banks were killed at once. In the first run 12 of them, and in the second all, had no evidence from matching in the remaining seven rounds or more.

**Cause.** Only an append started an exchange. That part, and all parts of the downtime, went into the histories, which give a baseline but no verdict.
The next part was a bulk posting, and so no evidence either. The banks logged nothing, since their exchanges succeeded.

**First attempt.** The first snapshot counted as an append if the last verdict was at most two slots old. That helped the 12 banks, but the part was still not judged,
and any longer downtime still waited.

**Fix** (`matching/unjudged.py`).

- A bank with an earlier verdict, or whose store has appended, starts with its first snapshot.
- The rows of both histories after the last verdict's time enter the ledger as evidence, with slots from their timestamps. Without a verdict, those of the first append do.
  That needs the pair's offset, which tells what period both histories cover. Earlier rows stay out, so a closed incident does not return.
- A gap between two parts is a pause, and so is the time by which the peers' histories end later. Both wait like any backlog.
- Banks that start together have not reported their own faults, so for four slots these rows need disagreement with many counterparties.
- The first append shows for how long the bank had been idle at its start, and corrects the pairs' lags. That error was the reason against an early start.
- A history ended at the 0.9995 quantile of all timestamps, which is 13 slots early in a window of 90 days. The last part now dates it.
- After four rounds without a verdict, the log names the reason.

Four real clients: one was stopped for 12 parts, in which 30% of its amounts were wrong. It was flagged for both statistics at a rate of 0.3, 9 s after its start and without a further part.

`benchmarks.matching` on `instant_rail`, `mixed_rails`, `held_out` and a day of `clearing_network` (seed 4000) caught 23 of 40 faults before and after, with no false alarm in 132 bank-days.
The share that closed in time fell from 1.0 to 0.93, since one fault of `held_out` counts for it only now that it is flagged before its end. With 347 random restarts of up to 24 slots added, both caught 20 and had no false alarm. Seven faults were flagged 1 to 5 slots later, and one 12 sooner.
A fault of 2% that spans the history, and whose incident [closes too early](lower-rate-closes-matching-incident.md) in both, closed in slot 27 in place of 84. So that traffic shows no gain.

**Failed.** Holding the reported watermark for the time by which the peers' histories end later. Prompt peers then learned a lag of 0, and three of six healthy
banks were flagged when it was released (`test_timing.py`, exports an hour later). That hold is now local.

**Cost.** Up to 36 hours of sampled rows are matched twice at a start. No message has changed.

**Left.** A pair without instant payments has no offset, so its downtime is not judged. A fault that has ended before the restart was [fixed later](fault-ends-during-downtime.md).
If one part has the whole downtime, as from Kafka, its missing rows wait as those of a pause do.

**Tests.** `tests/matching/test_restarts.py`
