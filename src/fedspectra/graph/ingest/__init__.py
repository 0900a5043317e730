"""From a bank's changed files to the arrays of its next snapshot."""
