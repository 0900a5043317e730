"""What matching passes to the repair."""

from typing import NamedTuple

from fedspectra.graph.transfers import RowsInParts


class MatchedRows(NamedTuple):
    """The findings about some of the bank's sampled rows."""

    extra: RowsInParts
    """Those that the present fault has likely added."""
    late: RowsInParts
    """Those whose counterparts have arrived late."""
