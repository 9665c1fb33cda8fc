# A redirect turned an appended delete on the other account

`clients/redirect_applies_to_amendment`, found by a model's testing of the clients area.

## How it showed

A retry redirected an order from a duplicate to `acme`, and appended a delete of the duplicate. It deleted `acme`.

## Cause

Both SDKs mapped the nodes of added operations as those of replayed ones, and then observed them anew, so no guard failed.

## Fix

Added operations are not mapped. They need no mapping, because inserted nodes keep their IDs.

## Cost

None known; speed was not measured.

## Test

The vector "a redirect does not apply to an appended operation" of `conformance/repair.json`.
