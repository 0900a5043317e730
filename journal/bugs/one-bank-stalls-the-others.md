# One bank could stall the others, or exhaust a replica's memory

`limits/mailbox_item_count_halts_commits`, `slow_uploads_block_other_banks`, `old_update_search_is_not_rate_limited`, `worker_copies_model_per_download`,
`blob_downloads_have_no_memory_budget`, `stalled_downloads_hold_memory`, `revoked_key_marks_duplicate_client`, and abandoned uploads in a sealed round. Found by models testing release 0.4.

**Symptom.** Commits stalled beside a bank that posted millions of empty items, or 16 that uploaded slowly. 150 downloads of a 16 MB model took over 2 GiB.

**Cause.** The rate limit counted bytes and not work. The upload budget was reserved before a body arrived. A request ended when its handler returned, so its reply was in no
limit, and an abandoned one left its body in the acceptor's queue.

**Fix.** See [the design](../request-limits.md). A request counts for the detection of duplicate clients only once it is authorized.

**Cost.** An update of over 512 KiB is written to a temporary file and read again. Four slow readers of different 64 MiB files make other banks wait for earlier versions, but not for the latest.

**Test.** `tests/coordinator/api/test_slow_banks.py`.
