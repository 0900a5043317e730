# Privacy review of the scores and the control totals

A model that wrote none of this code read it, and used a local cluster as two banks, an observer and the
operator. The cluster (commit d7ed0be) had 3 replicas and 8 banks of the
[held-out generator](held-out-stream.md), and ran 90 rounds. One bank lost 20% of its rows. Only
well-formed requests were sent; false totals, timing and attacks on the gradients were not tried.

| Question | Answer |
|---|---|
| Can a bank or an observer fetch totals or pair state? | No |
| Does a flagged bank learn a peer's count? | No. Its rate approximates the sum over its peers |
| Can a member recover a competitor's rows per round within a factor of 1.5? | **In 53% to 58% of the rounds,** against 34% to 38% without any score |
| Does an update carry anything derived from an account, an amount or a reference? | The totals do not. The scores and the delta do |
| Did `security.md` state what each party learns? | Partly; the findings below are now in it |

## Endpoints

Each of the four kits requested 22 paths from each replica.

| Path | Bank | Observer | Operator |
|---|---|---|---|
| `/v1/totals`, and a file under it | 403 | 403 | 200 |
| `/peer/totals/`, `/peer/blobs/` | 403 | 403 | 403 |
| `/v1/blobs/` with the digest of a totals file or of another bank's update | 404 | 404 | 404 |
| `/v1/updates/` with another bank's digest | 204, empty | 403 | 403 |
| `/v1/disagreements` | Its own | 403 | 403 |
| Metrics, dashboard, incidents | 403 | 200 | 200 |
| Manifest, detector state, status | 200 | 200 | 200 |

Once flagged, the bank got four disagreements, each with a counterparty, a direction, whole hours and a
sign. A healthy bank got none. By the code, a backup has no totals.

## Rows per round

The member knows the true counts of similar banks. It fits gradient-boosted trees (absolute error, 100
iterations) to the logarithm of a part's rows per account, and is tested on other consortia, in three
folds. The inputs are the published deviations, standard errors, slot weights and feed status of
replayed streams, with their hourly means and each bank's means and standard deviations. Detector states
add nothing, because they are a function of the manifests. The window signature was not used, so these
are lower bounds. Each cell is the share of non-empty parts that are estimated within a factor of 1.5.

| Inputs | 294 banks of 8,000 accounts or more, 2 days, a234bc6 | Parts of 1,000 rows or more | 80 banks of 60,000 or more, 1 day, e48a190 | Parts of 1,000 rows or more |
|---|---|---|---|---|
| Account count, time of day and weekday | 38% | 24% | 34% | 45% |
| And the stream's fields | 58% | 30% | 52% | 42% |
| And instead reconciliation's | 41% | 19% | 38% | 33% |
| And both | 58% | 28% | 53% | 42% |

So the scores do help, mostly for small parts, and nearly all of that comes from the stream's fields.
Large parts, which are those of production, gain little; but they were only 2% and 9% of the training
data. `test_traffic_privacy.py` stays below half because its estimator sees one slot and no account count.

## Findings

| Finding | Outcome |
|---|---|
| An observer could not be revoked: `revoke` refused its name, and the kit still downloaded models | Fixed by `revoke-observer`. Checked again at f704646: 403 on six paths of all three replicas |
| Only banks are rate-limited, not observers | Open |
| A slot of one row describes that transfer. `scaled_amounts` above 0.3 meant an amount in a tail in 10 of 10 such slots, against 9 of the other 85 | Documented. A minimum row count for the amount and pair statistics would fix it |
| `latest_time` stands still in a round without rows, so a count of 0 shows | Documented; stale feeds are found by it |
| `degree_laplacian` was 0.54 to 0.84 times the busiest account's transfer count at all 8 banks | Documented |
| The operator learns the flows of a bank that does not take part, from its counterparties | Documented |
| Every member sees a flagged bank's number of counterparties | Documented |
