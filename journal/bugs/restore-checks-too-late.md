# A restore checked attachments and its own token only after the seal

Found by a model, reading its fixes in the area archive.

## Symptom

- A restore into the same archive exited with 0 although an attachment was damaged. With another archive it failed after the seal.
- If the source had ended the tokens of `admin`, `cluster promote` sealed the archive, loaded that ending, and was rejected.
- A plain `--at` did not say how much it left out.

## Cause

The plan that precedes the seal covered neither the attachments nor the command's token, and it read the tail only for a replay.

## Fix

A restore and a promotion check their token against the archive's list before the seal. A restore checks the hash of each attachment before the seal, and counts the verdicts above a plain cut.

A promotion, and a restore with `--accept-loss`, read the attachments once the cluster serves, and then report each damaged one. Reading them all first would make devices wait for that,
and a standby exists to avoid such a wait. A listing is no cheaper check, because a small attachment is a single object.

## Cost

A restore reads all attachments once more, before the cluster serves. A plain `--at` reads the log above its cut twice. Neither was measured.

## Test

`AttachmentRestoreTest.findsADamagedAttachmentBeforeTheSeal`, and `doesNotSealForATokenThatTheArchiveRejects` and `countsWhatAPlainCutLeavesOut` in `RestorePlanScriptTest`.
