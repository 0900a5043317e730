# Dashboard: history without an index

## Problem

A bank's page plots its scores over time, and the only record of them is the manifests. With 1,000
banks a manifest is 3.1 MB and a year has 105,120 of them. The pages are built in the replica's own
process, whose event loop also accepts updates, so a slow page is a slow round.

## Reading the history

| Option | Cost | Result |
|---|---|---|
| Read every manifest in the range | 320 GB for a year (calculated) | Not built |
| A per-bank index on each replica | 105 million rows a year, work in every round whether or not anyone looks, and a second stored format to rebuild after each rejoin (calculated) | Not built |
| Read an even sample: 48 manifests for a bank, 120 headers for the overview | 453 ms and 74 ms for a year; 417 ms and 65 ms for the latest 48 versions | Chosen |

Sampling stores nothing and costs nothing while no page is open. Its price is that a short episode
can fall between two samples of a long range. The page says when it is sampled, any range of 48
versions is exact, and Prometheus has the flag at every scrape.

## Not slowing rounds

`python -m benchmarks.dashboard`, 1,000 banks, median round time in milliseconds, on a shared machine.
The last row is a copy with `TIME_SHARE = 1`, 500 versions and 21 rounds a cell; the others have 60.

| Design | No dashboard | One open page | Eight scripts without pause |
|---|---|---|---|
| One page at a time, 5% time budget; 1.6 MB manifests | 641 | 655 | 645 |
| The same; 3.1 MB manifests, after the signature grew | 887 | 870 | 900 |
| One page at a time, no budget; 3.1 MB manifests | 746 | 748 | 1,320 |

Rendering in a thread is not enough, because it holds the GIL: without the budget the scripts make
rounds 77% slower, and with it 1-4% (median and mean). The budget does not protect the single round
that meets its 3-second burst: the slowest round took 2,043 ms against 1,265 ms. A smaller burst
would make an operator wait after a few bank pages, so we kept it.

## Browser access

The replica's port requires a client certificate. Importing the operator's key and the consortium's
authority into a browser would give every page in it a credential that can revoke banks, and an
authority that can sign any host name. `fedspectra dashboard` is a loopback proxy instead. It
forwards only GET requests under `/dashboard/`, and a random token in the URL keeps out other local
users and web pages. It also gives the browser failover.

## The report

Charts are SVG from the server, so the report and the dashboard share templates and need a script
only to sort and refresh. The price is size: 27 MB for 1,000 banks and 30 versions, which Chromium
loaded in 2.2 s and sorted in 0.2 s.

We expected the 45,000 charts to dominate the 38 s that writing it took. In the profile they were 5 s
of 44; 37 s went to rebuilding the detector's reference once per bank for its baseline. One call for
all baselines brought the report to 2.9 s.
