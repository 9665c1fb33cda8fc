# A starting node dropped connections

K42, seen in the logs of runs under load.

## How it showed

A node that started under load logged "Failed to register an accepted channel", and the client had to retry.

## Cause

By reading the bytecode of Vert.x 5.2.3: it binds the socket before it adds the first event loop to the group
that takes the connections. That group throws while it is empty. We did not reproduce the race on a real node.

## Fix

`AcceptQueue` holds the connections until all event loops listen.

## Cost

None.

## Test

`AcceptQueueTest`.
