# Open: an isolated node accepts a token whose ending it missed

Found by a model's reading. It remains after the fix in bug-k6-ended-token-after-restart.md.

## Symptom

A node is down while a token is ended. It restarts while no shard and no informed node answers, and accepts the token on the four repair routes.

## Cause

The node's disk and messages equal those of a run without the ending.

## Why it is open

Refusing all tokens would lock the operator out of `/v1/force-rejoin`. An ending that waits for every node could not close a leak while one is down.

## Test

`RevocationTest.rejectsEndedTokenOnIsolatedNodeThatMissedTheEnding` is expected to fail.
