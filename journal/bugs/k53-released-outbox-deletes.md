# Deletes from an outbox of 0.1.0 are refused without a conflict

K53, fixed in part. Found by a model's testing of backups and upgrades.

**How it shows.** In 55 of 100 random histories of one device with unsent work of 0.1.0, a delete or merge was refused with `UNSEEN_CHANGE`.

**Cause.** That SDK records neither a hash nor the nodes that its queue has placed, so the server cannot prove what its view showed.

**Fix.** A node needs no listing if own inserts, ensures and moves form its whole path from the deleted node. A move counts only without a download or verdict
since it, because a view can then skip it as a cycle. Exempting every own insert had failed conflict seed 1003765: the device no longer carried a node on that path.
Speed was not measured.

With the observations removed on all reps' devices, 5,999 of the conflict seeds 2000001 to 2006000 pass. In 2002622, the server gave `BASE_LOST` to a resent merge
that the checker expected to commit. Its receipt had a hash, which no longer matched. The server took that hash for an observation and left out the new rule, and the checker did not.
A signed resend now needs its hash, so neither reaches the rule.

**What remains.** Deletes behind an own `otherwise`, or behind a placement below an existing descendant, and merges that copied fields.
Long texts are in [their own entry](large-delete-hash-not-compared.md).

**Test.** `ReleasedOutboxScriptTest`, whose `deletesAccountBehindQueuedFallback` is expected to fail, and `ReleasedOutboxTest`.
