"""The statistics of a bank's appended transfers. docs/detection.md defines them."""

from fedspectra.detection.statistic import Statistic

STREAM_STATISTICS = (
    Statistic(
        name="repeated_ids",
        meaning="Rows repeat the id, the accounts and the amount of an earlier row.",
        kind="duplicate",
        advice="Check whether the export re-reads rows or delivers a part file twice.",
        threshold=5.0,
    ),
    Statistic(
        name="id_gaps",
        meaning="More numbers than usual are missing from the sequence of transfer ids.",
        kind="drop",
        advice="Look up some missing ids in the source system, and check the export's filters.",
        threshold=12.0,
    ),
    Statistic(
        name="volume",
        meaning="Routine transfers are fewer than the time of day and the last hours predict.",
        kind="drop",
        advice="Compare the exported row count with the source system's.",
        has_common_mode=True,
        is_supporting=True,
    ),
)
