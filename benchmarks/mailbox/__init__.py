"""A start of matching at the mailbox, over the links of `benchmarks.wide_area`."""
