# A reassignment kept acknowledged orders from returning (K51)

Found by a model's testing of the tools area, with the script `tools/reassignment_rejects_resend`.

**How it showed.** Two of three orders stayed `BASE_LOST`.

**Cause.** A resend was authorized as new work.

**Fix.** A signed receipt proves that its subject had the grants for exactly this work. The commit is listed
with those under recorded grants. A revocation still stops it.

**Cost.** See [resend-order.md](../resend-order.md).

**Test.** `RestoreReplayTest.retriesLostWorkOnlyWithTheGrantsOfItsAuthor`.
