# One wrong clock reading deleted all examples and erasures

`state/clock_jump_deletes_examples`, `state/clock_jump_forgets_erasures`. Found by a model testing release 0.4.

**Symptom.** A clock that was 400 days ahead for seconds emptied the example store, and let a restore undo an erasure.

**Cause.** Both expired by one reading of `time.time()`.

**Fix.** Examples are stamped and aged by `RetentionClock`: observed time, or time on which the wall clock and the latest signed version agree. Erasures expire by the latter.

**Cost.** Downtime counts only once a later version has arrived. A store that was created under a clock that was ahead counts no downtime until the real time has caught up.

**Test.** `tests/client/state/test_clock_steps.py`.
