"""The child process that runs the weighting, so that it never holds the event loop's GIL."""
