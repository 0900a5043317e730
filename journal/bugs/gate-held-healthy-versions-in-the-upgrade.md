# The gate held back healthy versions in the live upgrade

Open. Seen once, in the live upgrade of 2791cd29, which ran beside the test suite. The run of 13de7c9a did not show it, so it may be a regression.

**Symptom.** One of eight banks kept version 144 until version 173. The later ones had 130 to 136 alerts against about 251, just below the limit of 55%. So 25 of 1,781 updates reported a held version, where the scenario allows 1%.

**Cause.** Unknown. The alert test objected, not the [changed loss test](gate-passes-a-diverged-version-with-few-labels.md). That test also chooses the alert test's reference, so it is not ruled out.

**Test.** No expected failure, because it was not reproduced. The check "healthy versions pass the gate" of `python -m tests.upgrade.scenario` showed it.
