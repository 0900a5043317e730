"""The limits and timing constants that clients and replicas share."""

MAX_BANK_COUNT = 12_000
MAX_MODEL_BYTES = 64 << 20
MAX_METADATA_BYTES = 32 << 10
"""Size of the JSON that follows the tensors in an update."""
MAX_ENTRY_BYTES = 256 << 10
"""Bounds one bank's part of a manifest or a detector state: its metadata and 64 incidents."""
MAX_TOTALS_BYTES = 512 << 10
"""Size of the row counts that release 0.3 sends after the JSON."""
MAX_CONTROL_BYTES = 1 << 20
"""Size of any request body that is not an update or a blob."""
MAX_UPDATE_NORM = 1e9
"""Far above any real update, and low enough that a sum of updates cannot overflow float32."""

REQUEST_RATE = 200.0
"""Tokens per second that one bank or observer may spend at one replica."""
REQUEST_BURST = 400.0
LOOKUP_TOKENS = 20.0
"""Cost of a request that a round does not need, which may read the disk. The others cost 1."""
BYTES_PER_TOKEN = 256 << 10
"""A request costs one more token for this many bytes in either direction."""
DECODED_BYTES_PER_TOKEN = 128 << 10
"""And one for this many bytes of manifests that it makes the replica search."""
ENTRIES_PER_TOKEN = 32
"""And one for this many mailbox items, or banks or incidents that it makes the replica list."""
MAX_CONCURRENT_REQUESTS = 8
"""Requests that one bank or observer may have in progress at one replica."""

LONG_POLL_TIMEOUT = 30.0
PROGRESS_INTERVAL = 0.3
"""Seconds between the interim replies that show that a replica is working on a request."""
INACTIVITY_TIMEOUT = 1.25
"""Seconds without a received byte after which a client tries another replica."""
MAX_INACTIVITY_TIMEOUT = 10.0
