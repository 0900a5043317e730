# A `set-policy` beside a pending skip left the accepted updates no weight

Found by a model that compared the guarantees with those of 0.4. The fix of [a pending skip](early-demotion-and-pending-skip.md) caused it.

**Symptom.** The updates from before the skip had about a millionth of the weight of later ones. A version could so be one bank's update, while the manifest listed several.

**Cause.** The staleness discount subtracts version numbers, and a skip adds about 10^12.

**Fix.** An update's age counts as at most 17 versions, the most that the default `staleness_limit` admits. The exact age would need the skip's size in the manifest.

**Cost.** Those updates get a discount of 0.24, where their exact age would give about 0.58. With a higher `staleness_limit`, no discount is below 0.24. This changes weighting rules 5.

**Test.** `tests/coordinator/test_lost_versions.py::test_update_from_before_a_skip_keeps_its_weight_beside_later_ones`
