# A late copy of a call deleted a consumer

Script: `history/stalled_link_deletes_consumer`. Found by a model's check of recorded histories.

**How it showed.** While a link between two nodes stalled, a consumer was deleted and created again. When the link recovered
it was gone, and its events were pruned.

**Cause, fix and cost.** As for [the revocation](stalled-link-undoes-revocation.md).

**Test.** `LateCallTest`, in its cases with consumers.
