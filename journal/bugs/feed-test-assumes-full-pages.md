# A test assumed that the feed fills its pages

- **Found by:** a run of all tests beside other load. `LargeReplyTest.feedPageOfSeveralSlicesEndsWithTheFirstFullOne` got 36 of 39 events in its second page.
- **Cause,** by reading: the test's commits get random home shards, and each shard lists only its share of a page's bytes. The contract allows a short page with `hasMore`.
  The test was new in a change whose integration tests had failed once without a name, so it may have been that failure.
- **Fix:** the test follows the pages. It still requires each event once and in order, and that the large commit ends its page.
