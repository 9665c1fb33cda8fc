# A backup lacked the history of a resend's base

K23. Found by a model's reading of the history; `RestoreScenario` had been loosened to allow it.

**How it showed.** After a restore, acknowledged work got `HISTORY_PRUNED`.

**Cause.** A device's pin advanced while the backup was read, and the horizon followed it.

**Fix.** The horizon can still follow, but a resend with a [signed receipt](../resend-order.md) is judged by the writes above the
backup, and keeps its first grants. Leasing the oldest pin for the whole backup was considered. No case was found that needs it.

**Cost.** None beyond that of receipts.

**Tests.** `BackupPinScriptTest`, which was written after receipts. With `Authorizer` changed to ignore signed receipts, it fails
with the original symptom: the resend gets `HISTORY_PRUNED`, because the grants of its base ended with the pin. `RestoreScenario` no longer allows the error.
