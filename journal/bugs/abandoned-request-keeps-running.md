# An abandoned request kept running

- **Found by:** a model, testing stalls. Script `stalls/abandoned_feed_blocks_office`.
- **How it showed:** a consumer timed out and repeated a slow page of the feed. Each copy went on and held 18 MiB, and after ten another consumer got `OVERLOADED`.
- **Cause:** nothing told a JSON handler that its connection had closed. After 120 s of silence the node reset the connection, without a reason, and that did not stop the handler either.
- **Fix:** the connection's one timer is the deadline of all routes. It counts from the last byte that moved, so an upload or a sync that sends frames is not affected, and it now answers `UNAVAILABLE`.
  The deadline and a closed connection fail the same future, which cancels the request. `ClusterAccess` gives out the router and the service only to a request that is not cancelled, so no handler needs a check of its own.
- **Rejected:** interrupting the call in progress. The ticket would be released while the threads of a page still allocate, and each call has a timeout anyway.
  Cancelling a request that has begun to write: rules are committed and then installed, and an erasure removes and then registers. Each timeout of a client would have left what only a crash leaves now.
- **Cost:** a JSON write whose client leaves before its first upload no longer takes effect. A waiting read of the feed can outlast its client by 20 s. The protobuf routes and the parts of attachments make a bounded number of calls, and finish them.
- **Test:** `RequestDeadlineTest`, `FeedPagingScriptTest` and `CancelledWriteScriptTest`.
