"""Every statistic that the detector accumulates. A score of any other name is ignored."""

from fedspectra.detection.appends import APPEND_STATISTICS
from fedspectra.detection.matching_statistics import MATCHING_STATISTICS
from fedspectra.detection.reconciliation.statistics import RECONCILIATION_STATISTICS
from fedspectra.detection.source_statistics import SOURCE_STATISTICS
from fedspectra.detection.statistic import Statistic
from fedspectra.detection.stream_statistics import CLOCK_SOURCE, CLOCK_STATISTICS, STREAM_STATISTICS

STATISTICS: dict[str, Statistic] = {
    statistic.name: statistic
    for statistic in (
        *STREAM_STATISTICS,
        *CLOCK_STATISTICS,
        *RECONCILIATION_STATISTICS,
        *APPEND_STATISTICS,
        *MATCHING_STATISTICS,
        *SOURCE_STATISTICS,
    )
}
SOURCES = {statistic.source for statistic in STATISTICS.values()} - {CLOCK_SOURCE}
"""The sources whose evidence a contribution can carry."""
