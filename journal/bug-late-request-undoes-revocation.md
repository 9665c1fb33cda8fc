# A late copy of a client's request undoes a revocation (open)

Script: `resent_reinstate_undoes_revocation`. Found by a model's testing of [the fix for late calls](bug-stalled-link-undoes-revocation.md).

**How it shows.** A `REINSTATE` times out on a stalled link to a node, and the caller sends it to another. The subject is then revoked. When the
link recovers, the node runs the first copy, and the subject has access again. A late `/v1/consumers/delete` likewise deletes a recreated consumer.
In one run with a paused node instead, neither copy took effect.

**Cause.** `CallSequencer` orders the calls between nodes. The node starts a new call, which gets the highest number.

**Why it is open.** With today's bodies no fix is possible: the late copy has the same bytes as a new request, which must run. The close of
its connection arrives after it. The request would have to name the revocation or the creation
that it ends. That needs a stored version, and a change in every caller. It was not attempted.

The `devices` and `cluster` commands send only to a node that has just answered, and never resend by themselves.

**Test.** `DelayedRequestTest.lateCopyOfReinstateDoesNotUndoALaterRevocation`, which is expected to fail.
