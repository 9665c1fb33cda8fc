# An isolated node accepts a token whose ending it missed

Found by a model's reading. It remains after the fix in k6-ended-token-after-restart.md.

## Symptom

A node is down while a token is ended. It restarts while no shard and no informed node answers, and accepts the token on the four repair routes.

## Cause

The node's disk and messages equal those of a run without the ending.

## Proof that no fix exists

Two requirements hold: a token can be ended while a minority of the nodes is down, and a valid administrator token works on a node that reaches no other.
Take three nodes, and a token T that has not expired.

1. In run A, node 1 stops, nodes 2 and 3 acknowledge the ending of T and stop, and node 1 starts and gets a request with T.
2. Run B is the same without the ending.
3. Node 1 has the same disk, clock and messages in both, so it gives the same answer.
4. In B it must accept T. So it accepts T in A.

The same holds for a revocation. A fix must therefore drop one of the requirements.

Refusing all tokens would lock the operator out of `/v1/force-rejoin`. An ending that waits for every node could not close a leak while one is down.

Accepting only the tokens that were issued after the node's start would pass the test below, but such a token can be ended unseen too. It also
contradicts `rejectsBothWithoutMajorityAfterRestartAndWithEmptyDisk`, where the same isolated node must accept an older, valid token. The
node has the same input for both tokens, so no rule passes both tests.

## Test

`RevocationTest.rejectsEndedTokenOnIsolatedNodeThatMissedTheEnding` is expected to fail.

A second model's review found that the proof holds while a token alone opens these routes. A second credential, such as access to the node's files, would break the programs of 0.2.0.

Since 0.4.0, the routes that change a node or read its data [also need the cluster key](../lost-majority.md#founding-tokens-and-clocks).
