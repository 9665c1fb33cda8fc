# An update deleted the survivor of a concurrent merge

Found by a model's testing of the importer.

**How it showed.** `--delete-missing` deleted an unlisted node into which a listed one was merged during the upload.

**Cause.** A merge writes nothing to its survivor, so the guard of the delete held.

**Fix.** Each transaction that deletes has an `expect` on each listed node, which fails once that node has ended.

**Open.** A transaction has a bounded size, so only 100,000 nodes get a guard, the siblings of unlisted nodes first. Beyond that
the command still exits with 1, and its rerun gives the tree that the merge followed by the update would have given.
An `expectChildren` for each parent was rejected on paper, because every concurrent insert would fail it. A complete fix makes a
delete notice an unseen merge into its node, which changes the contract.

**Cost.** Up to 100,000 more operations in each transaction that deletes, which then holds up to 25,000 changes, and delays
other work on their partitions. Deleting one of 100,000 rows took 11.9, 13.3 and 12.5 s, against 13.4, 9.4 and 12.5 s without the
guards, in alternating runs on one node of a busy machine.

**Test.** The `keepsTheSurvivor` tests of `ImportKnownIssuesTest`.
