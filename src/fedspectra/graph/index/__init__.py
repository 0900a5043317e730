"""The indexes from keys to nodes and from nodes to rows, and the kernels that read them."""
