# An upload in progress undid `devices retire`

Found by a model's search for [stale copies](unsigned-commit-during-first-backup.md) in `UploadContext`.

**How it showed.** After the command had returned, a later upload still committed an order under the grants of the ended pin.

**Cause.** An upload loads the device record at its start, and logs a changed copy with its decision. That replaced the retired record.

**Fix.** The retirement of a store runs in the queue of its home key, between two uploads.

**Cost.** The command waits for the subject's uploads in progress.

**Test.** `StaleUploadScriptTest.uploadDoesNotUndoARetirement`.

A second model's testing retired 10 subjects on real processes, each during a sync of 1,500 orders (`retire_race.py`). In 0.2.0, the orders of 4 went on to commit
after the command had returned. With the fix none did, and the command took at most 0.4 s.
