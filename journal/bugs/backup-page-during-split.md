# A backup page could have missed the keys of a split (not reproduced)

A lead from a model's reading of `BackupService`.

**The suspicion.** Nothing checked the term or the range after a page was read. A deposed leader whose bulk pool was delayed until its
successor had split and trimmed the shard might have returned an incomplete page.

**Change.** Since 4bcdf0e4, a page is returned only within the term, and only if the shard still has its whole range.

**Attempts to reproduce it.** With both checks removed, a script delayed the bulk pools by 1 to 14 s, and asked for a split while a page waited.
Another also stopped the shard's Raft messages for 2.5 s before the split. Each restored tree was complete.

By reading, two other rules prevent the loss. `Splitter` waits for the running requests of its term, and `GroupReplica` fails all open requests when a term ends.

**Test.** None. The scripts passed without the change, so they were not kept.
