"""A stream generator that was written without reading the detector or any other generator."""
