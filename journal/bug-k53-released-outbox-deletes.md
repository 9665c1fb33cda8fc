# Deletes from an outbox of 0.1.0 are refused without a conflict

K53, open. Found by a model's testing of backups and upgrades.

**How it shows.** In 55 of 100 random histories of one device with unsent work of 0.1.0, a delete or merge was refused with `UNSEEN_CHANGE`.

**Cause.** That SDK records neither a hash nor the nodes that its queue has placed, so the server cannot prove what its view showed.

**Attempt.** `experiments/released-outbox-deletes/own-inserts.patch`, which applies to 5e832394, lets such a delete end most nodes that its own
queue has inserted. It passed 30,000 conflict seeds with the observations removed. On later code, seed 2002622 of 3,000 failed: the server refused a resent
merge that the checker expects to commit. That seed passes without the patch, and its cause is unknown. The patch also lets the checker accept more, and
nobody has tried to fool that. So it is not applied.

The limit of 32 MiB and the IDs of ensures that were forwarded before 0.2.0 have had no attempt.

**Test.** `ReleasedOutboxScriptTest`, which is expected to fail.
