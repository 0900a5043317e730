"""Wire types, limits, tensor encoding, the manifest and errors."""
