# A refusal named a node under a withdrawn grant

Found by reading `Authorizer.mayReveal`.

## Symptom

A refusal gave the node and author of a commit in a territory that the token no longer had.

## Cause

The grants recorded for the base sufficed to reveal a conflict, which is always above the base.

## Fix

The token must also cover the node at the time of the conflict.

## Cost

A reassigned rep sees only the ID and time of such a conflict. The inbox shows all of it.

## Test

`WithdrawnGrantScriptTest.hidesConflictUnderWithdrawnGrant`.
