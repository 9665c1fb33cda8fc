# An idempotency key got another ID after a restore

Found by a model's testing of the backup area, with the script `backup/idempotency_key_changes_id`.

**How it showed.** A feed consumer booked one order twice.

**Cause.** The secret was created at its first use, after the backup.

**Fix.** A backup begins by creating it.

**Cost.** One more request to each shard for a backup.

**Test.** `RestoreTest.lostTimestampIsNoBaseAndFirstIdempotencyKeyKeepsItsId`.
