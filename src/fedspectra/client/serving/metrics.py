"""Prometheus metrics in shared memory, so that any worker process reports the sum of all."""

import bisect
import multiprocessing
from collections.abc import Iterator

import numpy as np
from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

_ROUTES = (
    *("", "/v1/accounts/{id}/score", "/v1/scores", "/v1/payments/score"),
    *("/openapi.json", "/metrics", "/healthz", "/readyz"),
)
_STATUS_COUNT = 600
_STEPS = ("loading", "logging", "worker")
_BOUNDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5)
_HISTOGRAM_SIZE = len(_BOUNDS) + 2
"""A count for each bound and for infinity, and then the sum."""


class SharedMetrics(Collector):
    """Each process writes only the counts of its `worker_index`, so it needs no lock."""

    def __init__(self, worker_count: int) -> None:
        self.worker_index = 0
        size = worker_count * len(_ROUTES) * _STATUS_COUNT * _HISTOGRAM_SIZE
        self._latencies = multiprocessing.RawArray("d", size)
        self._failures = multiprocessing.RawArray("d", worker_count * len(_STEPS))

    def record_request(self, route: str, status: int, seconds: float) -> None:
        """Count a reply. `route` is "" if none has matched."""
        index = (self.worker_index * len(_ROUTES) + _ROUTES.index(route)) * _STATUS_COUNT + status
        self._latencies[index * _HISTOGRAM_SIZE + bisect.bisect_left(_BOUNDS, seconds)] += 1
        self._latencies[(index + 1) * _HISTOGRAM_SIZE - 1] += seconds

    def record_failure(self, step: str) -> None:
        """Count a failure of `step`, which is one of `_STEPS`."""
        self._failures[self.worker_index * len(_STEPS) + _STEPS.index(step)] += 1

    def collect(self) -> Iterator[Metric]:
        latencies = HistogramMetricFamily(
            "fedspectra_serving_request_seconds",
            "Time to answer a request",
            labels=["route", "status"],
        )
        shape = -1, len(_ROUTES), _STATUS_COUNT, _HISTOGRAM_SIZE
        histograms = np.ctypeslib.as_array(self._latencies).reshape(shape).sum(axis=0)
        for route, status in np.argwhere(histograms[:, :, -1]):
            values = histograms[route, status]
            buckets = zip([*map(str, _BOUNDS), "+Inf"], values[:-1].cumsum(), strict=True)
            latencies.add_metric([_ROUTES[route], str(status)], [*buckets], values[-1])
        yield latencies
        failures = CounterMetricFamily(
            "fedspectra_serving_failures", "Failed steps", labels=["step"]
        )
        for index, step in enumerate(_STEPS):
            failures.add_metric([step], sum(self._failures[index :: len(_STEPS)]))
        yield failures
