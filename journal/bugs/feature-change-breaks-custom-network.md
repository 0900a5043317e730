# A feature change silently reset a custom network, or never reached it

`pilot/feature_change_resets_custom_network`, `pilot/custom_network_ignores_added_feature`. Found by a model testing release 0.4.

**Symptom.** A network with a gate on its inputs lost all weights, and scored as if trained. Behind a `LayerNorm`, an added feature's weights stayed 0.

**Cause.** The tensors' shapes alone decided whether weights were kept, and a reset did not count as a new network.

**Fix.** `can_convert_network` gives the architecture random weights, converts them across an addition, a removal and a reordering, and compares the logits.
Each added input must also get a gradient. Otherwise the change starts a new network, `set-policy` says so, and banks keep their scores for 15 rounds.
The test uses three or four features, because the conversion of a sketch of over 32 is an estimate for any network.

**Cost.** Such a network trains from the start after each feature change.

**Test.** `tests/learning/test_initialization.py`.
