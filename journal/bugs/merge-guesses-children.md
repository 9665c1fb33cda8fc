# The view guessed a survivor's children

Script: `stores/merge_guesses_children`. Found by a model's testing of the stores area.

## Symptom

After a pending `mergeWithChildren` of a duplicate whose children were not carried, a validated read of
the survivor's children was empty. Its transaction failed without another writer.

## Cause

The survivor kept its scope, so it still claimed to carry all children.

## Fix

If a combined node has unknown children, or the view lacks the duplicate, the destination and its
descendants keep their fields and lose that claim. The descendants lose it too, because a hidden child
can be the namesake of any of them.

## Cost

Such a merge visits the destination's carried subtree in the view. It was not measured.

## Test

"the survivor of a duplicate with uncarried children has unknown children" in
`conformance/local-view.json`.
