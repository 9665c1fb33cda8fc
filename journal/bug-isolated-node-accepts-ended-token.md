# Open: an isolated node accepts a token whose ending it missed

Found by a model's reading. It remains after the fix in bug-k6-ended-token-after-restart.md.

## Symptom

A node is down while a token is ended. It restarts while no shard and no informed node answers, and accepts the token on the four repair routes.

## Cause

The node's disk and messages equal those of a run without the ending.

## Why it is open

Refusing all tokens would lock the operator out of `/v1/force-rejoin`. An ending that waits for every node could not close a leak while one is down.

Accepting only the tokens that were issued after the node's start would pass the test below, but such a token can be ended unseen too. It also
contradicts `rejectsBothWithoutMajorityAfterRestartAndWithEmptyDisk`, where the same isolated node must accept an older, valid token. The
node has the same input for both tokens, so no rule passes both tests.

## Test

`RevocationTest.rejectsEndedTokenOnIsolatedNodeThatMissedTheEnding` is expected to fail.
