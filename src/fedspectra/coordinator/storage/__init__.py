"""The metadata store, the blob store and the version chain."""
