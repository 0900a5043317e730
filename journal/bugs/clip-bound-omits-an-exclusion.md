# The manual's clip bound omitted an exclusion

A tester found it with a checker written from `docs/weighting.md`, in one record. The page is corrected.

**Symptom.** A manifest had the bound 1.5566, where the page gave 1.5633.

**Cause.** A revocation moves a bank to the detector state's `revoked_banks`, and only an entry under `fidelity` moves it back. After a readmission under `fedavg` or `fedsdr`, its norm therefore stays out of the median.
The page excluded only the banks that had never had an entry under `fidelity`.

**Fix.** The page counts such entries since the bank's last revocation. The code is unchanged, because published weights depend on it. There is no test, and no cost.
