# The feed's restart point hid a second `force-rejoin`

Found by a model's reading, and reproduced on three nodes.

**How it showed.** After a `force-rejoin`, a consumer got `CURSOR_INVALID` with a `from`. Before it continued, a second `force-rejoin` from an older
replica lost an order below that `from`. The feed answered with a cursor of the newest epoch, so the consumer kept the lost order as confirmed.

**Cause.** A `from` has no epoch. After a restore, a lost timestamp is `HISTORY_PRUNED`, but a forced rejoin keeps its timestamps readable.

**Fix.** The `from` that the error names is the timestamp at which an epoch left its parent, so it identifies that epoch. If a later epoch began below it,
the feed answers `CURSOR_INVALID` again, with the lower `from`.

That alone failed the rerun. Its only shard had lost the first rejoin, so no node knew that epoch. The error now also names a cursor, which carries its epochs,
and the manual says to continue with it.

A consumer that sent the `from` still missed the loss in that case, because the server could not tell it from a new consumer. A forced rejoin now rounds its
timestamp down to one with fixed low bits, which no commit has. Such a `from` that no known epoch has is from a lost one, and gets `CURSOR_INVALID` with the lowest forced rejoin below it.

**What remains.** A rejoin that goes back exactly to its shard's horizon is not rounded, because that would be pruned. This takes a retention of about a minute or less.

**Cost.** A rejoin goes back up to one more millisecond. After a lost rejoin, a consumer that sends the `from` can have to repeat the events since a much earlier one.

**Test.** `FeedCursorTest`, and `PrunedRejoinScriptTest.retainsTheEventsThatAConsumerHasToReread` for the rounding. `marksTheRestartPointOfARejoinToTheHorizon` is expected to fail.
A second model read the fix and its changed test, and a third ran two forced rejoins on three processes (`feed_lost_rejoin`).
The first one's `from` and `cursor` both got `CURSOR_INVALID` with a position below the lost order, and a named consumer got `lostAfter`.
