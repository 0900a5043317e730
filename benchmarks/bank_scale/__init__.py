"""One large bank, from its files to accepted updates. docs/bank-performance.md has the figures."""
