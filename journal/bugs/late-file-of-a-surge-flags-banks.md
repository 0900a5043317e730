# A late file of a surge flagged healthy banks

Found by a model that tested [the fix for large parts](large-part-hides-a-fault.md), which had caused it.

- **How it showed.** With real processes, a quarter of a part of 30 times the usual size arrived 15 minutes late, within the default `allowed_lateness`. The bank got a `drop` incident and a trust of 0.01.
  In the tests' network, such files at 5 or more of 10 banks flagged the prompt ones for phantoms.
- **Cause.** A surge's weight doubled with each later slot, until it opened an incident alone.
- **Fix.** The weight stays at 2.5 usual slots.
- **Cost.** The slots again missed [a fault that is confined to one surge](fault-of-one-surge-is-missed.md). One that also affects an ordinary slot is still flagged with the surge.
- **What failed.** Doubling only for an excess left the phantoms of the prompt banks.
- **Open.** Late files in two consecutive slots flag a bank that has had none before, in a surge as in ordinary slots. That remains [without a declared `allowed_lateness`](two-late-files-flag-a-bank.md).
- **Test.** `test_surge_with_late_files_opens_no_incident`.
