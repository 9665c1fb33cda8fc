# Repeated `expectChildren` blocked a partition

Script: `core/repeated_expect_children_blocks_partition`. Found by a model's testing of the core server.

**How it showed.** A read-only token uploaded 3,000 `expectChildren` of a node with 100,000 children. There was no verdict in 30 s, and reads of the partition failed.

**Cause.** Each operation listed and hashed all children under the partition's exclusive lock, and no limit counted that work.

**Fix.** `WorkingTree` keeps each hash until a header changes, so that upload commits. Operations without the right hash, or with
inserts between them, still list the children. `CommitLimit.CHILD_READS` bounds that at 10 million children in an evaluation, after the first
four listings of each node.

**Cost.** This is a new limit: a single transaction past it is `LIMIT_EXCEEDED`, and committed slowly before. A chunk past it is halved.

**Test.** `LargeNodeTest.repeatedListingOfChildrenIsLimitedOnlyIfTheStructureChanges`.

A second model's testing reran the script, and found no stale hash after six kinds of change in one upload, committed or rolled back. With 20,000 children,
an outbox of 600 guarded inserts and a transaction of 700 merges committed, and 600 stale guards were refused.
