# Observers had no rate limit

K29. Found by a model reviewing privacy.

**Symptom.** By reading: only the role `bank` passed through the limiter.

**Cause.** Observers were added after the limiter.

**Fix.** Observers have a bank's limits, at one token per request, because `verify` reads four blobs per
version. Connection attempts stay unlimited, as the manual states: before the handshake a replica knows only
an address, which all parties share behind a load balancer.

**Cost.** An observer's `verify` reads at most 50 versions a second.

**Test.** `tests/coordinator/api/test_access.py::test_observer_has_a_limit_on_concurrent_requests`
