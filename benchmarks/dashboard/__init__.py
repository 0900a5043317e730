"""Dashboard latency with a long history, and its effect on rounds."""
