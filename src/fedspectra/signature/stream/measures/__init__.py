"""One `Measure` per statistic of a stream. docs/detection.md defines the statistics."""

from typing import get_args

from fedspectra.signature.stream.measures.accounts import (
    DenseBlock,
    ReversedRoles,
    SilentAccounts,
    SilentBanks,
    SilentChannels,
)
from fedspectra.signature.stream.measures.copies import (
    IdenticalRows,
    NearCopies,
    RepeatedIds,
    RepeatedLegs,
    RepeatedReferences,
)
from fedspectra.signature.stream.measures.gaps import IdGaps, TimeGaps
from fedspectra.signature.stream.measures.pairs import (
    DormantPairs,
    InternalPairs,
    NewPairs,
    ReversedPairs,
)
from fedspectra.signature.stream.measures.values import ForeignRows, ScaledAmounts
from fedspectra.signature.stream.measures.volume import MissingBacklog, OneWayFlow, Thinning, Volume

AnyMeasure = (
    RepeatedIds
    | IdenticalRows
    | NearCopies
    | RepeatedReferences
    | RepeatedLegs
    | ForeignRows
    | NewPairs
    | DormantPairs
    | InternalPairs
    | DenseBlock
    | IdGaps
    | TimeGaps
    | MissingBacklog
    | Thinning
    | OneWayFlow
    | SilentAccounts
    | SilentBanks
    | SilentChannels
    | Volume
    | ReversedRoles
    | ReversedPairs
    | ScaledAmounts
)
MEASURE_TYPES: tuple[type[AnyMeasure], ...] = get_args(AnyMeasure)
STATISTICS = tuple(each.statistic for each in MEASURE_TYPES)
"""In the order of every array that has an axis of statistics."""
STATISTIC_INDICES = {each.name: index for index, each in enumerate(STATISTICS)}
