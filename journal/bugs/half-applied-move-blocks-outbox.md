# Half of a move, insert or delete blocked an outbox

N46, found by a model's reading of the code that replaced `force-rejoin`.

**How it showed.** A forced rejoin by a release before 0.4.0 could lose one shard's part of a commit, and that data stays in the tree. An operation that met it failed its whole upload
with `INTERNAL`, so the device's later orders stayed pending for good. The test makes such trees by restoring a backup without one partition's records of one commit. It found:

| The tree has | Effect |
|---|---|
| An edge or a parent without a header | `INTERNAL` for an insert below it, a use of its name, or a delete of its parent |
| The same, in a device's scope | `INTERNAL` for each download after the first |
| An edge whose child has moved away | `NullPointerException` in a `mergeWithChildren` of the former parent |
| Two nodes that are each other's parent | By reading, a move or merge below them would loop until the heap was full |

**Cause.** The handling of such data was deleted with the command, although the data outlives it.

**Fix.** The header decides. An edge without one holds no name, and gives a delete nothing to discard. A merge skips an edge that the header contradicts.
An operation that needs a missing header, or meets a cycle, is `invalid` with `PARTLY_LOST`, and the verdict names the node. The rest of the upload goes on.

0.3.0 gave that verdict only in an epoch of a forced rejoin, but 0.2.0 began none. So it has no condition. A defect that loses a header now shows in the inbox, and the checker rejects the verdict.

**Open.** If a commit reversed the ancestry of two partitions, and one lost its part, the edges form a cycle. A download of them never ends, although its uploads get their verdicts.
A scan task would have to carry its parent, which changes the format of tasks and resume tokens. That was not tried.

**Cost.** None on a sound tree, except one lookup for each child of a merged node. Not measured.

**Test.** `PartlyLostTreeScriptTest`. Its `downloadEndsIfTheEdgesFormACycle` is expected to fail.
