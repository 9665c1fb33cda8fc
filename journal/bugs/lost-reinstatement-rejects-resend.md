# A lost reinstatement ended a resend

Found by a model's testing of the backup area, with the script `backup/lost_reinstatement_rejects_resend`.

**How it showed.** It was `DEVICE_REVOKED` for good.

**Cause.** Only `BASE_LOST` was retried.

**Fix.** Each failed resend keeps its receipt, which makes it eligible.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreTest.revokedAuthorDelaysOnlyItsOwnResends`.
