# Journal

One file per design decision, with the options that lost and their numbers. An entry can describe code that a
later one replaced. [Targets](targets.md) has each target beside its measurement, and [`bugs/`](bugs) a note per bug.

[The bug round of release 0.5](bug-round.md) lists its bugs, and [full size](full-size.md) shows where a round's time goes.
[The limits](limits-at-400-banks.md) has the faults at 400 banks.

## Detection

- [Who books first, and each pair's lag](who-books-first.md)
- [Backtest, the verdict of `inspect`, and refused files](backtest.md)
- [The baseline](baseline.md)
- [A generator of a whole clearing network, written without knowledge of the detector](clearing-network-generator.md)
- [Fitting the detector's margins](detector-margins.md)
- [How signatures become flags](detector.md)
- [Generator and injector: realistic, and not easy](generator.md)
- [Faulty feature columns](feature-columns.md)
- [Faulty updates](faulty-updates.md)
- [The held-out generator](held-out-generator.md)
- [A held-out stream generator](held-out-stream.md)
- [Cost of the fixes to incidents and reconciliation](incident-fixes.md)
- [The incident log and notifications](incidents.md)
- [Files that loaded with wrong values](input-faults.md)
- [Matching single transfers at the banks](matching.md)
- [What a start of matching sends](matching-start.md)
- [Late, lost or the peer's fault: matching's false alarms](matching-false-alarms.md)
- [Control totals from the source system](control-totals.md)
- [Evidence about single rows: embeddings, copies and repair](row-evidence.md)
- [Phantoms without history: a bound instead of a mean](mixture-bound.md)
- [Observed time in place of the median feed](observed-time.md)
- [False alarms of counts: late rows, pauses and postings](count-false-alarms.md)
- [Counts through the mailbox, and no pair state](reconciliation-at-banks.md)
- [Reconciliation: from counts per pair to a score per bank](reconciliation.md)
- [Correcting the model for what repair leaves](repair-correction.md)
- [Repair in sequential passes](repair-passes.md)
- [Repair on a stream](repair-streams.md)
- [Repairing a corrupted graph](repair.md)
- [Which statistics the signature has](signature.md)
- [One benchmark for every stream generator](stream-benchmark.md)
- [Detection on a stream](stream-detection.md)
- [One class per stream statistic, and a daily cycle in place of the calendar](stream-measures.md)
- [Weak, lasting and intermittent faults in a bank's own table](weak-faults.md)
- [What a bank's own table adds beside matching](own-table.md)
- [False alarms of a bank's own table](false-alarms.md)
- [Scoring a corrected period again](stream-revisions.md)
- [What the stream's fixes cost, and what stays open](stream-rules-3.md)
- [A trusted export that does not fit the page cache](trusted-export.md)
- [Simpler tests of a window](window-tests.md)

## Inputs, model and scores

- [A bank's state: damage, restores, erasures and clocks](bank-state.md)
- [Reading records: types, one schema, and bad rows](records-and-spools.md)
- [One selection of the scoring version](version-selection.md)
- [Adapting the shared model to a bank](adaptation.md)
- [Inference and repair beside rounds, in bounded memory](background-work.md)
- [When a bank ingests and repairs](bank-loop.md)
- [Meanings of columns and file names are declared](declared-meanings.md)
- [Declared row order](declared-row-order.md)
- [From files to the first update](first-update.md)
- [Graph kernels and threads](graph-kernels.md)
- [The graph store](graph-store.md)
- [The API's HTTP server](http-server.md)
- [Inference and the training step](inference.md)
- [Reading users' files](input-files.md)
- [Kept messages, and scores over HTTP](kept-messages.md)
- [Fused kernels](fused-kernels.md)
- [The 40M bank in 32 GiB](bank-memory.md)
- [A part in a second](part-latency.md)
- [Every account under a new version](version-pass.md)
- [Stale kernels in Numba's cache](kernel-cache.md)
- [Learning from late labels](late-labels.md)
- [Live scores](live-scores.md)
- [Changing the model of a running consortium](model-change.md)
- [The default network and its inputs](model-architecture.md)
- [Model quality at 6a1ceb8](model-quality.md)
- [Local training and the server optimizer](model-training.md)
- [Object stores and PostgreSQL as sources](remote-sources.md)
- [Scoring epochs](scoring-epoch.md)
- [Serving payments](serving.md)
- [One conversion, and thousands of small parts](small-parts.md)
- [Corrections and account updates as deltas](store-deltas.md)
- [The model's sample of transfers](transfer-sample.md)
- [The gate for new model versions](version-gate.md)

## Replicas, rounds and recovery

- [Bounding what one bank can occupy](request-limits.md)
- [The lineage in each header](version-lineage.md)
- [Suspending a bank](bank-suspension.md)
- [A standby client, and a bank's backup](standby.md)
- [Administering 10,000 banks](administration.md)
- [Kubernetes](kubernetes.md)
- [Starting a replica with a long history](catch-up.md)
- [Overload must only queue](congestion.md)
- [Dashboard: history without an index](dashboard.md)
- [Three limits that release 0.3 keeps](design-limits.md)
- [Keeping etcd's file flat](etcd-compaction.md)
- [Which etcd releases a replica accepts](etcd-releases.md)
- [etcd's election timeout](etcd-timing.md)
- [Noticing a silent replica](failure-detection.md)
- [How the promises are checked](fault-harness.md)
- [Recording accepted updates](group-commit.md)
- [Transactions compare tokens, not revision numbers](guard-tokens.md)
- [Replacing keys](key-replacement.md)
- [Proofs of a loss, and starts that cannot rule one out](lost-versions.md)
- [Demoting a silent voter](demotion.md)
- [Running beside one release only](one-release-upgrades.md)
- [A year of versions on a replica's disk](packs.md)
- [Changing the replicas of a running consortium](replica-changes.md)
- [A restore beside replicas that keep their data](restore-fencing.md)
- [An offline restore that fences the old cluster](restore-offline.md)
- [The time of a round](round-latency.md)
- [What a round across sites waits for](wide-area-round.md)
- [Restarting an etcd member whose disk may be old](safe-rejoin.md)
- [When a round seals](sealing.md)
- [Why `simulate` takes longer than at the baseline](simulate-time.md)
- [Limits on one bank's influence](size-cap.md)
- [Steering work away from a slow replica](slow-replica.md)
- [Ten thousand banks: the benchmark, the hangs and the retry storms](ten-thousand-banks.md)
- [Rounds of 10,000 banks: HTTP workers, forked scoring and batched records](worker-processes.md)
- [The critical path of a large round](critical-path.md)
- [Ten thousand banks in three sites](three-sites.md)
- [A mailbox at every replica](spread-mailbox.md)
- [Moving 1,000 payloads through TLS](tls-transport.md)
- [Unknown data is not empty data](unknown-is-not-empty.md)
- [One unreadable file kept a replica unready for good (open in part)](unreadable-file-blocks-start.md)
- [Fewer bytes per update](update-size.md)
- [Changing the rules of a running consortium](upgrades.md)

## Reviews and leads

- [The independent check of release 0.4](independent-check.md)
- [A shorter manual](manual.md)
- [A healthy bank that was enrolled again was flagged after its warm-up (lead)](lead-reenrolled-bank-flagged.md)
- [Open cases without a diagnosis or a test](lead-unconfirmed-cases.md)
- [Leads: detector, bank and input files](leads-bank.md)
- [Leads on replicas, membership and rounds](leads-core.md)
- [Leads tried on the operator's tools, at 09fe4e6](leads-operator.md)
- [Leads from the second tests of 0.3](leads-second-tests.md)
- [The soak's leak check after the move to aiohttp](leak-check.md)
- [Privacy review of the scores and the control totals](privacy-review.md)
- [Checking release 0.4 as its user](release-check.md)
- [Where release 0.3 does less than 0.2 said, and which fix costs that](promise-changes.md)
