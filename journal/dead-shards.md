# Syncing while a shard outside the scope is dead

## Problem

The guarantees said that a device syncs if its scope avoids the dead shard. Three calls contradicted that:

| Call | Why it was made |
|---|---|
| A scan on each ancestor's shard | To see whether the subscription's names still resolve to the same nodes |
| A read of each ancestor's headers by the coordinator | To authorize the upload at its base. The cache was final only up to its last load |
| An upload to the home shard, even an empty one | To record the pin and the grants |

The earlier test killed the root's shard only, for which the cursor already had a shortcut.

## Ancestors

A renamed ancestor takes a subtree out of the scope and out of the grants, so the check cannot be skipped.

| Option | Verdict |
|---|---|
| Assume that the paths are unchanged | Breaks promise 4, and shows data outside the grants |
| A lease on the ancestor's position | It would have to outlast the outage, and every rename would wait for it |
| A rename writes a mark on every shard, or revokes cached positions there | Removes the dependency completely, but a rename then needs every shard. Not built |
| **Ask the other end of each edge** | Chosen. A move writes the child's header and the parent's edge in one commit, so each is a full witness |

The usual download is unchanged. Only after a failed probe does it check the cursor's paths this way and
start at the subscribed nodes. The checks get a round of their own, since no chunk may leave before them.
For an upload, the coordinator follows the grants' paths from the root. The edge proves the position only
since it was written, so that must be at or before the oldest base, and the result is not cached.

## The home shard

An existing pin holds all later history too, and no pruning happens while a shard is dead. So the home
shard is needed only for new grants. The signed cursor now has a hash of subject, home key and grants.

A device with pending transactions still waits. One of them may have committed, and a download could
then contain its effects while the local view applies them again.

## On five machines

Two of five nodes were killed, so that one shard had no majority. One run each:

| Device | Release 0.1.0 | Now |
|---|---|---|
| Its ancestor is on that shard; downloads | Incomplete after 10 s | 4,941, 188 and 145 ms |
| The same; uploads | Incomplete after 10 s | 3,219 and 290 ms |
| Its home is that shard; downloads | Incomplete after 10 s | 4,997, 123 and 151 ms |

The first download includes about 1.3 s for the device's new JVM. A node takes 2.5 s to declare a shard
unreachable, and after that 100 ms for each call.

## What remains

[Guarantees](../docs/concepts/guarantees.md#further-guarantees) lists the cases. Two more concern only
the records on the home shard:

- A pin that had ended is not renewed by a sync without the home shard.
- If the grants change from A to B, the sync with B reaches the home shard but gets no download, and the
  grants return to A during the outage, then B stays recorded for the watermarks of the outage. That
  matters only if A is withdrawn again before the work is uploaded, which then goes to the inbox.

## A wrong guess

A script expected a download to wait whenever a dead ancestor had been renamed. If the parent's shard
is alive, it reports the removal, and the dead shard is never needed.
