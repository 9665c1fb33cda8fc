# The feed's restart point hid a second `force-rejoin`

Found by a model's reading, and reproduced on three nodes.

**How it showed.** After a `force-rejoin`, a consumer got `CURSOR_INVALID` with a `from`. Before it continued, a second `force-rejoin` from an older
replica lost an order below that `from`. The feed answered with a cursor of the newest epoch, so the consumer kept the lost order as confirmed.

**Cause.** A `from` has no epoch. After a restore, a lost timestamp is `HISTORY_PRUNED`, but a forced rejoin keeps its timestamps readable.

**Fix.** The `from` that the error names is the timestamp at which an epoch left its parent, so it identifies that epoch. If a later epoch began below it,
the feed answers `CURSOR_INVALID` again, with the lower `from`.

That alone failed the rerun. Its only shard had lost the first rejoin, so no node knew that epoch. The error now also names a cursor, which carries its epochs,
and the manual says to continue with it.

**What remains.** A consumer that sends the `from` still misses the loss in that case. The server cannot tell it from a new consumer that starts at this timestamp.

**Cost.** None. Any other `from` only selects where to start, and says nothing about what its sender has read.

**Test.** `FeedCursorTest`, in which `rejectsTheRestartPointOfARejoinThatEveryShardHasLost` is expected to fail.
