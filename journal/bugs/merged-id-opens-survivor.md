# A merged node's ID opened the survivor for ever

Script: `access/merged_id_opens_survivor`. Found by a model's testing of the access area.

## Symptom

After a merge across territories, a new token for the duplicate's territory read the survivor's credit through guards, and set it to 0.

## Cause

Forwarded work needed a grant only on the tombstone that it names, whenever it was made.

## Fix

It needs the grant on the target too, unless a pin proves a base from before the merge. In a chain of merges, the grant is then needed on the first
node that was merged above the base. A base alone proves nothing, because a JSON caller chooses it.

A device that holds its pinned base back keeps the forwarding, as it keeps a withdrawn grant (K29).

## Cost

Work through `/v1/transact`, or after its pin has ended, is no longer forwarded out of the grants. It waits in the inbox.

## Test

`ForwardingGrantScriptTest`, and `HiddenDataTest.mergedIdOpensNoSurvivorAtAnyBase` for the read and the write.
