# Slow rounds with a long history, and rising memory

K26 and K36, each seen once by a model running benchmarks. **No fix was made.**

## K26: rounds of 63 s with a year of versions

Not reproduced. One replica had 400 banks and 30,000 versions with manifests of 716 KB, at a load average of about
60 on 32 cores. It started four times, with and without its incident index, and ran six rounds each time.

| Index | First round, s | The other five, s |
|---|---|---|
| Present | 10.1 and 8.3 | 0.85 to 1.6 |
| Being rebuilt | 16.5 and 9.4 | 0.99 to 1.6 |

So the rebuild does not explain 63 s at this size. It is slow, though: beside back-to-back rounds it had indexed only
600 to 800 versions by the sixth round. The history had no incidents, which cost more to index.

## K36: memory still rises after 3,000 rounds

Three replicas and three banks ran 1,800 rounds in one process, without the allocator settings and the periodic
`malloc_trim` of `fedspectra coordinator`. Every 200 rounds, after a collection:

| | Round 0 | Round 1,800 |
|---|---|---|
| Resident, MiB | 103 | 222 |
| Allocated according to `mallinfo2`, MiB | 40 | 41 (39 to 42 throughout) |
| Free in the heap, MiB | 2 | 132 |
| Python blocks | 303,000 | 308,000 (at most 314,000) |

The growth is free heap, and it slows down: fragmentation, as [the leak check](leak-check.md) concluded, and no leak in
this workload. It had no faults and a tiny model. The client's one object per append was not examined.

A later run of 120 appends, each with an ingest and an update, did examine it. From the 40th on, each append added two
tracked objects, both in LRU caches: a `_classify_name` entry, and an empty list, probably of `_list_originals`.
Each of those caches holds at most 131,072 file names.

## Tests

Neither was reproduced as a defect. Each suspected cause has a test, which passes:

- `tests/coordinator/incidents/test_index_rebuild.py`: a replica starts, serves bundles and commits rounds while the rebuild
  of its index makes no progress at all.
- `tests/coordinator/test_heap_fragmentation.py`: with a replica's allocator settings, about 200 MiB of free blocks between
  live ones return to the system at the next periodic collection. Free space within a page that is in use cannot.
