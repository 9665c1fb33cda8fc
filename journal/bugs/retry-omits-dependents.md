# A repeated retry left out the dependents

`office/retry_omits_dependents`, found by a model's testing of the office area.

## How it showed

After one refused retry, the next committed without its three dependent orders, and did not mention them.

## Cause

`dependsOn` names one attempt. Listings had only the first and the latest, so an attempt between them belonged to no work. A dependent whose own
retry had failed also lost its `dependsOn`.

## Fix

The latest attempt lists the ID, timestamp and `dependsOn` of the earlier ones, in the server's inbox and in both SDKs. Any attempt can make work a
dependent, and dependents are ordered by their first attempts.

## Cost

About 50 bytes for each earlier attempt in a listing. Finding the dependents reads all of the author's unresolved work. Speed was not measured.

## Test

`InboxRetryTest.replaysDependentsOfEveryFailedAttempt`.
