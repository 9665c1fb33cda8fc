# An upload in progress undid `devices retire`

Found by a model's search for [stale copies](bug-unsigned-commit-during-first-backup.md) in `UploadContext`, and shown in the simulation only.

**How it showed.** After the command had returned, a later upload still committed an order under the grants of the ended pin.

**Cause.** An upload loads the device record at its start, and logs a changed copy with its decision. That replaced the retired record.

**Fix.** The retirement of a store runs in the queue of its home key, between two uploads.

**Cost.** The command waits for the subject's uploads in progress.

**Test.** `StaleUploadScriptTest.uploadDoesNotUndoARetirement`.
