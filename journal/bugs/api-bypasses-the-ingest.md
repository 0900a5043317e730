# `build_graph` bypasses the ingest

- **Found by** a model testing release 0.4.
- **Symptom.** Deleted accounts stayed, misspelled ids joined nothing, `deletions={"status": "void"}` deleted nothing, and NumPy arrays in a PyG graph raised raw errors.
- **Cause.** It only converted the frames. `TableOptions` checked types only when it was decoded.
- **Fix.** The frames are ingested as Parquet files by a temporary store. Options and PyG attributes are checked.
- **Cost.** The frames pass through a temporary directory, and a call takes [0.05 to 0.15 s longer](../records-and-spools.md#cost).
- **Test.** `tests/test_api.py`
