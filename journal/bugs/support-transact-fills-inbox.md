# A support token created inbox entries

Found by a model's testing of the access area. It has no script.

## Symptom

A support token's `/v1/transact` left an invalid transaction in the inbox, which the office could retry.

## Cause

Grants are checked by the commit, which stores every failure.

## Fix

`/v1/transact` answers 403 to a support token without write or add grants. A sync still keeps what it uploads, which can be a former rep's outbox.

## Cost

None is known.

## Test

`HiddenDataTest.supportTokenStoresNoTransaction`.
