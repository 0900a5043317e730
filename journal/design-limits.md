# Three limits that release 0.3 keeps

A model listed these while reading the docs of release 0.2. Each needs a new feature, or lies outside the
[threat model](../docs/security.md#threat-model), so no fix was attempted and none has a test that is expected to fail.

| Id | Limit | A fix would need | Documented in |
|---|---|---|---|
| K31 | `authority.key` cannot be replaced. A bank on 0.1, or a party that has not learned of a replacement, accepts the old key. A bank on 0.1 or one that never connected blocks `replace-signing-key` without `--force` | A second root of trust in every kit, and a change to the released client | [Keys](../docs/keys.md#limits) |
| K32 | Two versions reveal a bank's update if the other contributors are tiny or flagged, or if there are two banks. Replicas read every update | Differential privacy and secure aggregation | [Security](../docs/security.md#what-leaves-a-bank) |
| K34 | A bank that lies keeps its weight, and several with false totals can get another flagged. The audit log is unsigned | Scores that others can check, and signed operator requests | [Security](../docs/security.md#threat-model) |
