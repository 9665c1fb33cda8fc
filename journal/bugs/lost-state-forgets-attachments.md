# A lost state and index dropped a store's attachments

Found by a model, with the sweep of a browser's store that is now the test.

## Symptom

A TypeScript store lost its state record and the index of its attachments, which one write stores together. Its orders arrived, and their intact attachments were neither uploaded nor listed.

## Cause

Only a flag in the state has a lost index derived from the outbox, and the state's recovery left that flag unset.

## Fix

The recovery sets the flag if an entry has an attachment.

The same sweep showed that one failed read of `IndexedDbStorage.open` escaped as the browser's own error, and left the connection open. It is now `STORE_FAILED`.

## Cost

None.

## Test

`browser-sweep.test.ts`, in the phases `repair` and `open`.
