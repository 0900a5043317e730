import pytest

from fedspectra.coordinator.api import limits


@pytest.mark.parametrize(
    ("path", "byte_count", "expected_count"),
    [("/v1/updates", 0, 400), ("/v1/updates", 1 << 20, 80), ("/v1/versions/3/bundle", 0, 20)],
)
def test_burst_allows_fewer_large_requests_and_lookups(
    monkeypatch, path, byte_count, expected_count
):
    monkeypatch.setattr(limits, "REQUEST_RATE", 0.0)
    limiter, count = limits.RateLimiter(), 0
    while limiter.start_request(path):
        limiter.finish_request(byte_count)
        count += 1
    assert count == expected_count
