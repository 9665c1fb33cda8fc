# An upload that spans the start of the first backup gets no signed receipts

Found by a model's check of recorded histories against "Resends" in docs/validation.md.

**How it showed.** Each of three runs under load had commits above the first backup's timestamp without a receipt, in one run up to 4.9 s
above it. After the restore they were unsigned resends, which keep neither their grants nor their fallbacks. Three acknowledged edits
became `NOT_AUTHORIZED`.

**Cause.** `UploadContext` reads the shard's `Epochs` once, when the upload starts. `ReceiptSigner` and `Resend` look for the
receipt secret in that copy, so they miss a secret that the backup sets meanwhile.

**Fix.** Directly before it logs a decision, the coordinator compares the copy with the shard's state, and loads the upload again if the
secret has appeared. A decision can still be logged between the append of the secret and its application. So the start of a backup logs one
more entry after that, and the backup's timestamp covers such a decision. A first attempt read the secret at each evaluation. That leaves
a gap, because the backup's timestamp covers the applied commits, and not the issued timestamps.

Two more copies were stale: [the epoch](upload-spans-forced-rejoin.md) and [the device record](upload-undoes-retirement.md).
A stale backup horizon only lists more former nodes. The rules are read at each evaluation. A running request may outlast a revocation.

**Cost.** One log entry per shard and backup. The uploads in progress at the first backup are evaluated twice.

**Test.** `FirstBackupScriptTest`. Its `backupCoversCommitThatIsLoggedBeforeTheSecretIsApplied` fails without the extra entry: the unsigned commit
is then above the backup. It drops only the appends that hold the decision, so the followers' rejections of heartbeats still confirm the leadership.
Scripts with slow fsyncs alone passed without the entry: a follower's ack confirms the leadership only when the entries that it covers are durable.

A second model's testing repeated the recorded run once, under load with kills, pauses and splits. All 1,762 commits above the backup had a signed receipt.
