"""Round time, memory and CPU of the coordinator, beside Flower. See docs/performance.md."""
