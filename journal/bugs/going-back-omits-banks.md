# The way back to 0.4 omitted the banks

Found by a model testing upgrades.

**Symptom.** After the replicas had gone back to 0.4, a bank on 0.5 trained, but its mailbox failed with `unknown field 'reads'`, so it compared no counts.

**Cause.** Replicas are upgraded before banks, so a bank of 0.5 does not speak the mailbox protocol of 0.4's replicas. `docs/upgrades.md` did not say that the banks go back too.

**Fix.** It has that step. The tester's run had taken one bank back on the copy of its state directory, and upgraded it again. No code changed, so there is no test.
