# A revoked administrator kept its role (K7)

Script: `access/k7_revoked_administrator`. Found by a model's testing of the access area.

## Symptom

After `devices revoke`, the token still read transactions and backup pages, split shards, revoked others and reinstated itself.

## Cause

Only uploads, scans and inspections checked revocations, each on its shard. Every other route checked the claim alone.

## Fix

The list of token endings that each node leases for 2 s now holds the revoked subjects too. `EndedTokens` checks it for every route, before
the body is read. Only `/v1/sync` passes, so that the outbox is kept for review. The shards still check, for requests that are running.

## Cost

`devices revoke` and `reinstate` wait 2.2 s for the leases. A revoked subject's `/v1/transact` is no longer kept in the inbox. The peer protocol has two more fields.

## Test

`RevocationTest.rejectsBothOnEveryRouteUntilTheReinstatement` calls every route of the API description on every node.
