# A named consumer was unreadable after a restore, or never learned of it

Found by a model's testing of the backup area, with the script `backup/consumer_position_past_backup`.

**How it showed.** Its position was past the backup, so each read was `CURSOR_INVALID`. With an earlier
position, it was never told that booked orders were lost.

**Cause.** A backup copies the current position, and only an invalid position caused a message.

**Fix.** A stored position counts only up to the backup. Replies have `lostAfter` until the consumer
acknowledges a cursor of the new epoch.

**Cost.** A new key in the reply.

**Test.** `RestoreTest.feedCursorsStayValidUpToTheBackup`.
