# Noticing a silent replica

## Problem

A machine that loses power sends no TCP reset, and failover may add at most 3 s. A long poll
lasts minutes and an upload under load lasts seconds, so no request timeout fits.

## Options

| Design | Outcome |
|---|---|
| TCP keepalive, `TCP_USER_TIMEOUT` | Not built: the kernel of a paused process keeps answering |
| Long polls of 1 s | Not built: 1,000 requests a second when idle, and no help for uploads |
| Send a second copy of a slow request elsewhere | Not built: doubles the load exactly when the replicas are slow |
| `102 Processing` every 0.3 s, and a timeout on received bytes | Chosen |

aiohttp's client cannot do the last: its read timeout starts only after the body is sent, and an
interim reply cancels it. Release 0.1.0 therefore had an HTTP client of its own;
`transport/inactivity.py` now adds only the timer to aiohttp. A replica that has lost its majority ends its requests with 503, so it cannot keep clients
by looking busy. Replicas count missed heartbeats and not seconds, so a stalled process does not
accuse the others when it wakes.

## The first version was too slow for a site

The client doubled its timeout after each silent replica, to avoid a retry storm, and allowed a
handshake twice that. With five replicas, 1,000 real banks and the loss of a site with two
replicas (among them the aggregator and etcd's leader), a bank that tried both lost 1.25 + 5 s.
Replicas also ranked a dead peer above one that had just been slow.

| | The round with the loss | Median round |
|---|---|---|
| First version | 10.5 s | 3.2 s |
| The timeout doubles only after every replica has failed; dead peers rank last | 6.7 s | 3.1 s |

These are single runs, with both changes together. Two silent replicas in a row still cost 2.5 s,
and the new aggregator has to fetch the segments that it lacks.
