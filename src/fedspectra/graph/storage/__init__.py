"""A snapshot's append-only arrays, and the records that publish them."""
