"""Files, locks and the allocator."""
