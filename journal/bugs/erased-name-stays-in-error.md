# The name of an erased account stayed in the error of a failed move

- **Found by:** a model, testing the area back office, with `erased_name_in_move_verdict`.
- **Symptom:** the state was `erased`, and the feed, the listing and the device still had `no write grant on child "NAME"`.
- **Cause:** a verdict lost its message only if its transaction had changed, or had failed at a field or a rename. A move holds no name, but its error does. A dependent's verdict copies that error.
- **Fix:** an error also goes if its operation acts on an erased node, or if the work that it depends on has such an error.
- **Cost:** the sweep reads the causes of each invalid dependent that it considers. Not measured.
- **Test:** `ErasureLinkScriptTest.removesANameFromTheErrorsOfAMoveAndOfItsDependent`.
