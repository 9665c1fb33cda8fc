# retry-base-lost used a withdrawn grant

Found by a model's testing of the tools area, with the script `tools/retry_base_lost_uses_ended_grant`.

**How it showed.** A rep's delete outside her new territory committed without review.

**Cause.** It used the grants of the last download.

**Fix.** It uses those of the token that uploaded the first attempt, and only for that attempt's operations or
for work with a signed receipt.

**Cost.** Entries that a release before 0.3.0 stored have no such grants, and are left to the device or the
inbox.

**Test.** `RestoreReplayTest.retriesNoLostWorkWithAWithdrawnGrant`.
