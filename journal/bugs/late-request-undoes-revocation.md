# A late copy of a client's request undoes a revocation

Script: `resent_reinstate_undoes_revocation`. Found by a model's testing of [the fix for late calls](stalled-link-undoes-revocation.md).

**How it shows.** A `REINSTATE` times out on a stalled link to a node, and the caller sends it to another. The subject is then revoked. When the
link recovers, the node runs the first copy, and the subject has access again. A late `/v1/consumers/delete` likewise deletes a recreated consumer.
In one run with a paused node instead, neither copy took effect.

**Cause.** `CallSequencer` orders the calls between nodes. The node starts a new call, which gets the highest number.

**Fix.** The client takes the place of the node that asks for a sequence number. `/v1/sequence` returns one from each leader that the request needs.
A request that carries them runs under the rule of `CallSequencer`, but fails with `SEQUENCE_EXPIRED` where a node's call would get a new number.
Only a client that still waits fetches another. The `devices` commands, `cluster drain`, `cluster configure`, `feed --consumer` and the console send
a sequence. The SDKs make none of these requests.

A resend now gets the first copy's answer only if the whole request is equal, because a client can reuse a sequence by mistake.

| Option, not built | Why not |
|---|---|
| Name the revocation or creation that the request ends | It needs stored versions, and tombstones for a late revocation or creation. A late acknowledgement, drain or `configure` has the same fault |
| A deadline | It depends on clocks, and an operator who interrupts the command acts before the deadline |

**What remains.** Programs written for 0.2.0 send no sequence, and must keep working. Their late copy has the same bytes as a new request, and the
close of its connection arrives after it, so no node can reject it. `DelayedRequestTest.lateCopyOfReinstateDoesNotUndoALaterRevocation` is still expected to fail.

**Cost.** One more request from the client, in place of the node's own round trip to the leader. It was not timed. The API has a new route, field and error code,
and the unreleased peer protocol two new fields. Nothing is stored.

**Test.** The tests of `DelayedRequestTest` whose names begin with `lateRequest`, `lateDrain` and `lateDelete`, on real processes;
`LateCallTest.rejectsAClientSequenceAfterALaterRequestAndInTheNextTerm`; and the console's test of revoking and reinstating.

A second model's testing on real processes found that [one shard's outage stopped a revocation](sequence-blocks-revocation.md) on all shards.

`DelayedRequestTest.lateCopyOfDeleteLeavesARecreatedConsumer` shows the late delete without a sequence, and is expected to fail.

**Closed in 0.4.0.** A reinstatement and the delete of a consumer are `MALFORMED` without a sequence. A revocation needs none, so that it works in an emergency with one request.
