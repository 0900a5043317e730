# One conversion, and thousands of small parts

## Removing the plain conversion
`tables/plain` (last in the parent of f4af3ba) defined valid ids and labels a second time. Its removal
alone, at 2M accounts and 21M transfers in one Parquet file, on 3 threads of a busy machine, in
user seconds of three alternating runs:

| Ids | With it | Without |
|---|---|---|
| Integers | 5.8, 5.8, 5.8 | 6.0, 6.0, 5.7 |
| IBANs | 7.6, 7.7, 7.6 | 9.7, 9.8, 9.8 |

The guess that it gained nothing was wrong for text: ids now pass through Polars' string views and
back, and are validated as UTF-8.

## Groups of parts
A part of 7,400 rows cost more in calls, each of which hands over the GIL, than in rows. Up to 64
parts are now decoded by one thread and converted as one batch. If their layouts or formats differ, or
a sample of their endpoints is suspect, they are read one by one.

Cold start in a new process at 4M accounts and 60M transfers, on 8 idle EPYC cores, in seconds of three
alternating runs. The data is that of `benchmarks/many_parts.py`.

| Input | 6a1ceb8 | 3bf51cd |
|---|---|---|
| One Parquet file | 2.8, 3.0, 3.0 | 3.6, 3.8, 3.9 |
| 8,064 Parquet parts | 20.1, 21.2, 22.6 | 7.1, 7.1, 7.3 |
| One CSV file | 5.5, 5.7, 5.8 | 6.6, 6.2, 6.0 |
| 8,064 CSV parts | 74.4, 71.3, 71.7 | 10.2, 10.2, 9.4 |
| One Parquet file of IBANs | 3.5, 3.6, 3.8 | 5.8, 5.8, 5.7 |

The target was 3 times one file; it is 1.9 and 1.6. One file became slower, by the removal above, the
digest of each part, and folding IBANs. A later check skips the folding for a batch without lower case
or punctuation; it was not timed by itself. Accounts and labels parts are not grouped.

With 8,064 parts present, on a busy machine, an append took 0.24 to 0.33 s and a check without a
change 0.09 to 0.29 s, mostly for listing the files.
