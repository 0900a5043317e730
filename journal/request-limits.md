# Bounding what one bank can occupy

Three kinds of load were [in no limit](bugs/one-bank-stalls-the-others.md): work per request, uploads in transit, and replies in transit.

## Work

Searched manifests, mailbox items and listed banks cost tokens when the work happens. A burst of stale updates took over 20 s of CPU, and now takes 0.9 s.
Metering each request's CPU time would cover unknown cases too. It was not built: two clock reads per step of each request would add, by estimate, 1 s to a round of 10,000 banks.

## Uploads

A body of over 512 KiB arrives in an unnamed file, and takes its share of the budget only once it is complete. Beside 16 slow uploads, a fast one had no reply in 60 s, and now has its receipt in 1 s.

- A 503 after a wait would only move the bank, and 48 slow banks fill three replicas.
- Charging bytes as they arrive still lets slow uploads hold half of their size on average, and can deadlock.

The first version opened and closed the file on the event loop, which a hung disk would have frozen. A review found that.

## Replies

A reply of over 256 KiB counts until it is sent. Equal content is held once per process, and an HTTP worker gets it once. Smaller replies take the earlier path.
150 downloads of a 16 MB model grew a replica by over 2 GiB, and now by 175 MiB, or 183 MiB with a worker.

The latest model bypasses the budget, so slow readers of other files cannot delay a round's download. Serving from temporary files would need no budget, but a replica with a full disk must still answer.

## Measured

One run on four cores of a loaded machine, with a model of 44.7 MB, which is about the largest of the default architecture:

| Load on the replica | Peak, all its processes | Round of three banks |
|---|---|---|
| None | 848 MiB | 2.7 s |
| 20 readers of six versions and 20 uploads, each at 100 KB/s, and one bank that repeats its update 8 at a time | 1,390 MiB | 3.0 s |

Two earlier attempts hung in the script: the flooding bank's update had completed a round without one of the three banks, which then waited alone.

A round of 10,000 banks has not been measured again, because it needs all cores. Its requests are below both thresholds. Its checkpoint, with every certificate and record of
directives, grows from 3.1 to 11.5 MB, and a save from 12 ms to 22, 30 and 41 ms.

## Left open

- The temporary files are bounded per bank, but not in total. A full disk answers 503.
- Four slow readers of different large files can fill the budget. Other large replies, also the mailbox's, then get 503 at that replica.
