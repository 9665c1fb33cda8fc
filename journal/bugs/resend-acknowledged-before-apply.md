# A JSON resend was acknowledged before all shards had its effects

`retries/resend_acknowledged_before_apply`, found by a model's testing of the retries area.

## How it showed

While a shard was paused, resends of `/v1/transact` got `committed`, although that shard's disk had none of their effects. They arrived once it resumed.

## Cause

A resend read the verdict from the home shard, which stores it before the participants apply it.

## Fix

A resend of a commit uploads the stored transaction again. The coordinator answers it after the earlier upload of that home key, as it does for a device.

## Cost

Such a resend takes one more call to the home shard, and waits while a participant that has not applied it is down. Speed was not measured.

## Test

`CommitCrashTest.acknowledgesNoJsonResendBeforeTheParticipantsHaveApplied`.
