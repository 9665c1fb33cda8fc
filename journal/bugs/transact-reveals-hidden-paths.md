# The status of a transaction revealed hidden paths

Script: `access/transact_reveals_hidden_paths`. Found by a model's testing of the access area.

## Symptom

A token without grants merged a chain of new nodes into the root, and got 404 exactly if that path existed.

## Cause

The server's draft hid an operation on an unreadable node, but combined children with those of an unreadable target.

## Fix

`ServerDraft` leaves such a merge out of its view too. It also no longer takes the Unicode spelling of a name from an unreadable child.

## Cost

None is known.

## Test

`HiddenDataTest.replyToAMergeDoesNotDependOnHiddenChildren`.
