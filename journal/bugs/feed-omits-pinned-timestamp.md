# The feed omitted the timestamps of pinned references

Found by a model's testing of the feed, with the script `feed_omits_pinned_timestamp`.

The changelog promised `pinnedTimestamp` in the feed, but operations were formatted without it, so a consumer could not tell
which price an order had quoted. The values that an insert, set or repoint writes now have it. The first fix missed `repoint`, which a model's
test of it found (`feed_repoint_omits_pinned_timestamp`). It costs about 40 bytes for each
pinned reference in an event.

Adding it to all recorded operations changed the output that `ReleasedFormatsTest` compares with earlier releases, so only effects have it.

The test is `ChangeFeedTest.showsTheTimestampsOfPinnedReferences`.
