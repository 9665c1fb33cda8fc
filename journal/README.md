# Journal

Each file records one decision: the problem, the options with their measurements, and what failed. The files describe the code as it was when they were written;
the [manual](../README.md#documentation) describes today's. [bugs/](bugs) has the stories of single bugs.

## The model and validation

- [Transaction model: who works out what the author has seen](transaction-model.md)
- [Temporal model: versions, deletes and the change index](temporal-model.md)
- [Validating against what the author observed](validation.md)
- [Retries, consent and automatic retries](retries.md)
- [Retries in the inbox](inbox-retries.md)
- [The lock of an ensure](ensure-lock.md)
- [Fair locks](fair-locks.md)
- [Concurrent editors of one node do not starve](lock-contention-lead.md)
- [Unicode forms of a name](unicode-names.md)
- [Rules that the server enforces](rules.md)

## Backup and recovery

- [One rule for recovered work](recovered-work.md)
- [The model of recovered work](recovery-model.md)
- [The server retries waiting work](server-retries.md)
- [The write side of the archive, and the output gate](archive.md)
- [Base backups and the restore from an archive](archive-restore.md)
- [A standby cluster](standby.md)
- [Devices continue after a restore](device-continuation.md)
- [Recovering a lost majority](lost-majority.md)
- [Backup, restore and epochs](backup.md)
- [The order of resends](resend-order.md)

## Access

- [Known gaps in access control that break no promise](access-limits.md)
- [Ending tokens](ending-tokens.md)
- [Who may use a home key](store-ownership.md)
- [Several subjects on one device, and erasure](subjects-on-a-device.md)
- [What a withdrawn grant still authorizes](withdrawn-grants.md)
- [Erasure](erasure.md)
- [Erasing from a browser's files](browser-erasure.md)

## Commit and replication

- [Commit protocol: facts, coarse structure locks and escrow](commit-protocol.md)
- [The latency of a commit: fsyncs, Raft messages and rounds](commit-latency.md)
- [Leases on the positions of ancestors](position-leases.md)
- [A budget for the locks of an attempt](lock-budget.md)
- [Speed of the upload path](commit-speed.md)
- [Batches of uploads](upload-batches.md)
- [Requests, facts and effects as indexed bytes](indexed-requests.md)
- [Removing passes from the commit path](commit-passes.md)
- [Replication: MicroRaft on an asynchronous shared log](replication.md)
- [Rejoining with an old, empty or corrupt disk](rejoin.md)
- [Moving replicas, and the cluster map](membership.md)
- [Splitting a shard](shard-splits.md)
- [Keeping the load balancer, and stopping its needless transfers](load-balancer.md)
- [Failover in under a second](failover.md)
- [Moving leaderships off a slow disk](slow-disk.md)
- [Relaying around a failed link](link-relay.md)
- [Syncing while a shard outside the scope is dead](dead-shards.md)
- [The cluster's time](cluster-time.md)
- [Assumptions about libraries](library-assumptions.md)
- [Faults of real deployments](deployments.md)

## Storage

- [The new data path, as a whole](engine.md)
- [Storage layout, write buffer and hot state](storage-layout.md)
- [One record for each commit: cold reads and stored bytes](storage-records.md)
- [The CPU of storage: tiers, an ID filter and packed nodes](storage-cpu.md)
- [Partitions as logs](partition-logs.md)
- [Records, heads and segments](heads-and-segments.md)
- [Stored bytes](stored-bytes.md)
- [Keeping the rate level, and cold reads](level-rate.md)
- [Features that had become slower than in 0.3.0](slower-features.md)
- [Indexes on the server](server-indexes.md)

## Downloads and the back office

- [A download without a round of its own](download-round.md)
- [Download speed: busy partitions and hot state](download-speed.md)
- [Downloads from a busy partition](busy-partitions.md)
- [The download of a territory](territory-downloads.md)
- [Downloads that are copied from stored bytes](copied-downloads.md)
- [The calls to the root and the price list](hot-leaders.md)
- [Leases on the root's partition and the price list](partition-leases.md)
- [Prices that are cached before the morning](source-preloading.md)
- [Moving leaderships off a slow machine](slow-nodes.md)
- [Reading the latest state of a long history](field-catalog.md)
- [Why the storm's ratio to PostgreSQL fell](storm-regression.md)
- [Three runs at full size, after the leases](three-runs-at-full-size.md)
- [Which commits a download waits for](read-gate.md)
- [Why the scans of one partition queued for seconds](scan-queues.md)
- [Scopes that are named by a digest](named-scopes.md)
- [Shared download pages](shared-pages.md)
- [Live updates: shards publish changed paths, nodes match them](live-updates.md)
- [The change feed: read the stored decisions, and fence each page](change-feed.md)
- [Work that asked every shard: notices, batches and fresh reads](shard-fan-out.md)
- [Finding an order](order-lookup.md)
- [A SQL mirror](sql-mirror.md)
- [Reverting commits](revert.md)
- [How the console sees all nodes](console-overview.md)
- [Metrics](metrics.md)
- [Getting web pages into the server](web-assets.md)

## Import

- [Bulk import](bulk-import.md)
- [An import that updates](import-updates.md)
- [Ambiguous input of the importer](ambiguous-import-input.md)

## Devices

- [The device store and its local view](device-store.md)
- [The TypeScript SDK's store](typescript-store.md)
- [The TypeScript store on SQLite](typescript-sqlite.md)
- [A full disk and a damaged replica on a device](full-and-damaged-stores.md)
- [Queries on a device](queries.md)
- [Queries across parents, and live totals](pattern-queries.md)
- [Weak links, proxies and passing failures](weak-links.md)
- [Attachments](attachments.md)
- [The Android artifact](android.md)
- [The app's notices, and the console's last sync](app-notices-and-last-sync.md)

## Threads, memory and admission

- [Workers that poll and write the sockets](worker-pool.md)
- [Threads, messages, the heap and the shard count](event-scheduling.md)
- [Fewer packets between nodes](peer-packets.md)
- [Admission: bound parsed objects, not only bytes](request-admission.md)
- [The memory of reads and of chains](read-memory.md)
- [One account for the heap](heap-account.md)
- [Congestion collapse, and slow readers](congestion-collapse.md)
- [What stands between a sync and 4 ms](sync-cpu-limits.md)
- [The CPU of HTTP and TLS](http-and-tls.md)
- [The Java work of one sync](request-cpu.md)
- [Platform speed: storage, log, threads and JVM](platform-speed.md)
- [Warming up the JVM, and its options](jvm-warm-up.md)

## Measurements

- [Baseline](baseline.md)
- [Roofline of one sync](roofline.md)
- [Comparing with PostgreSQL](postgres-comparison.md)
- [Full size, scaling, and a cost model](scale.md)
- [One fleet of 400,000 devices](one-large-fleet.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Regions, and balancing by weight](regional-placement.md)
- [Cheaper load generators](load-generators.md)
- [What the corrections of 0.3.0 cost the morning sync](correction-costs.md)
- [The commits behind the published figures](measured-commits.md)
- [Figures of earlier builds](earlier-figures.md)
- [Runs on busy machines](runs-on-busy-machines.md)
- [A checked soak, and runs for other leads](soak-verdict.md)

## Tests and reviews

- [Tests in tiers, and the modules](test-tiers.md)
- [Deterministic simulation](deterministic-simulation.md)
- [Faults on real processes](fault-tests.md)
- [Checking histories without sharing code](checker.md)
- [A checker that computes the one verdict](exact-checker.md)
- [A model's review of the checker and the changed tests of 0.3.0](checker-review-0.3.0.md)
- [A model's review of the checker, the boundaries and the changed tests of 0.4.0](checker-review-0.4.0.md)
- [A model's review of the checker's erasures, parts and epochs, and of the changed tests](checker-review-erasures.md)
- [Checks of the promises on real processes](promise-review.md)
- [The check of release 0.4.0](release-check-0.4.0.md)
- [The scripts of old bugs after the redesign of restores](promise-review-0.4.0.md)
- [A model's review of the tests and scripts that the redesign of restores changed](restore-tests-review.md)
- [A model's review of the witnesses and the copied bytes](witness-review.md)
- [A model's review of validation](validation-review.md)
- [A model's review of the last changes of 0.4.0](last-changes-review-0.4.0.md)
- [A model's review of the tightened tests](strict-tests-review.md)
- [A model's review of the checker of 0.5.0](checker-review-0.5.0.md)
- [A seeded scenario for replaced archives](archive-scenario.md)
- [A model's review of the office and restore fixes](review-of-office-and-restore-fixes.md)
- [What the fixes of 0.5.0 cost](cost-of-fixes-0.5.0.md)
- [Code review](code-review.md)
- [Review of the release against its promises](release-review.md)
- [The office's features, from the packages](package-checks.md)
- [What the checks of 0.2.0 did not cover, and what they cover now](verification-gaps.md)
