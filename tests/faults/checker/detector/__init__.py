"""The detector, as docs/weighting.md specifies it. Arrays have a row per bank."""
