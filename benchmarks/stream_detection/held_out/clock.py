"""The time axis: seconds since a Monday at 00:00 UTC, in intervals of 5 minutes."""

EPOCH_SECONDS = 1_772_409_600  # Monday, 2026-03-02
HOUR = 3_600
DAY = 86_400
STEP_SECONDS = 300
STEPS_PER_DAY = DAY // STEP_SECONDS
HISTORY_DAYS = 28
