# One change without a path stopped the live updates of a healthy shard

- **Found by:** a model, testing the area of stalls (`in_doubt_order_stops_live_updates.py`, `former_parent_stops_live_updates.py`).
- **How it showed:** a stream reported nothing for 30 s, after a sale from a warehouse with an order in doubt, or after a change of a node that had once had a parent on a dead shard. The stream's scope had neither.
- **Causes:** the publisher loaded the headers of all changed nodes of a shard together, and failed as a whole. A header waited for each order in its partition, and the load followed all past parents.
- **Fix:** a header [waits by key](insert-in-doubt-stops-directory.md), and only the parents during the published changes are loaded. If a shard is still missing, the other paths are published with a *partial gap*.
  A node turns those into a notification of all its streams, at most every 30 s. A node of 0.4.0 takes each for a full gap.
- **Rejected by reasoning:** a full gap each time, which would make every device sync twice a second for as long as the outage lasts. Keeping the unresolved changes at the leader loses them with its term.
- **Cost:** while changes occur below an ancestor on a dead shard, all connected devices sync every 30 s. A move in doubt of one ancestor fails the call for all headers on its shard, whose changes are then reported only by those gaps.
- **Test:** `OutageScriptTest`, `OutageStormTest`.
