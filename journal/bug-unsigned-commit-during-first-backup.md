# An upload that spans the start of the first backup gets no signed receipts

Found by a model's check of recorded histories against "Resends" in docs/validation.md. It is open.

**How it showed.** Each of three runs under load had commits above the first backup's timestamp without a receipt, in one run up to 4.9 s
above it. After the restore they were unsigned resends, which keep neither their grants nor their fallbacks. Three acknowledged edits
became `NOT_AUTHORIZED`.

**Cause.** `UploadContext` reads the shard's `Epochs` once, when the upload starts. `ReceiptSigner` and `Resend` look for the
receipt secret in that copy, so they miss a secret that the backup sets meanwhile.

**Fix.** None was attempted. Either each attempt reads the secret after it has its timestamp, or the start of a backup waits for the uploads in progress.

**Test.** `FirstBackupScriptTest`, marked as expected to fail. The same script passes with a second backup.
