# An erasure missed a field's former name once the account had moved

- **Found by:** a model, testing the area back office, with `renamed_field_survives_after_move`.
- **Symptom:** `tel` was renamed to `phone` on `/accounts/*`, and the account then moved to `/closed`. After an erasure of `phone`, the number was still in the feed under `tel`.
- **Cause:** only the rules of the target's present path gave former names.
- **Fix:** a rule for any path counts, if a member has had the former name and the target has no value under it now.
- **Rejected by reasoning:** matching every path that a member has had needs the pruned moves of all its ancestors. Taking every former name would remove an unrelated field from the current tree.
- **Still open:** a rule that has been removed. The cluster keeps no list of former renames.
- **Cost:** the history of an unrelated field with that former name goes too, on the erased nodes. The report lists the name.
- **Test:** `ErasureLinkScriptTest.erasesAFormerNameOfAFieldOutsideThePathOfItsRule`.
