# Two concurrent transactions left a log entry that no node could apply

Script: `core/concurrent_max_poisons_log`. Found by a model's testing of the core server.

**How it showed.** One transaction had 20,000 `max "a"` on a field, and a concurrent one had one `max` with a text of 1 MB. Two of three nodes
ran out of memory, and again after each restart.

**Cause.** Both shared the field's lock, and the long text got the lower timestamp. Applying it copied that text into each of the 20,000 later versions.
The limit on effects had counted only the short value that the other transaction read.

**Fix.** A `max` or `min` of a text of over 126 bytes locks its field alone. A later transaction then reads that text, and
[its effects count it](effects-exhaust-heap.md). Numbers are short by their own limit.

**Cost.** Such operations on one field run one after another. Dates still share the lock. A log that already has such an entry is not repaired.

**Test.** `LockTest`. It checks the rule; only the script has the race.

A second model's testing reran the script. No node stopped in its 30 trials.
