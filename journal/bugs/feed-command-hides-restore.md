# The feed command acknowledged the notice of a restore without printing it

- **Found by:** a model's testing of the operator's tools (`feed_command_hides_restore`).
- **Symptom:** after a restore, `feed --consumer` printed nothing and exited with 0. The ERP kept orders that the cluster had lost, and `lostAfter` was gone for HTTP too.
- **Cause:** the command printed only `events`, and its acknowledgement clears `lostAfter`.
- **Fix:** it prints and flushes a line with `lostAfter` before the events and the acknowledgement.
- **Rejected:** failing with a `--from` to continue at. A consumer whose position is below `lostAfter` would skip the events between the two.
- **Cost:** a program that reads the output must expect that line.
- **Test:** `RestoreTest.feedCommandPrintsLostAfterBeforeItAcknowledges`, which failed before the fix.
