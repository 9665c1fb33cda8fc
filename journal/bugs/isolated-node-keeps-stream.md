# A node that was cut off kept its live-update streams

Script: `clients/isolated_node_keeps_stream`. Found by a model's testing of the clients and connectors.

**How it showed.** The majority committed a change, and a device connected to the third node got no frame for 24 s.

**Cause.** `WatchService` repeated failed polls for ever.

**Fix.** It ends its streams with `UNAVAILABLE` after 5 s of polls that no shard answers. One silent shard ends nothing, because another node
would usually be no better, and 30,000 devices would reconnect and sync.

**Cost.** If all shards are down, connected devices reconnect every 5 s.

**Test.** `IsolatedStreamScriptTest`.
