# A late copy of a call drained a node whose drain was cancelled

Script: `core/stalled_link_undoes_drain_cancel`. Found by a model's testing of the core server.

**How it showed.** During a stall of a link, a drain was requested and cancelled. The node was then removed for good.

**Cause, fix and cost.** As for [the revocation](stalled-link-undoes-revocation.md).

**Test.** `LateCallTest`, in its case with the cluster map.
