# An erased name voided a grant at the base

- **Found by:** a model, testing the area privacy, with `erasure_voids_grant_at_base`.
- **Symptom:** queued orders for a merged or reassigned account were `NOT_AUTHORIZED` once the node that their grant named was erased.
- **Cause:** work is authorized by the paths at its base, and the rewrite had replaced the name in that history.
- **Fix:** before the rewrite, each shard stores those of the erased names that its devices' recorded grants have (`GrantedNames`). The authorizer reads them for a header with an erased name. The last check deletes them, when every device has synced.
- **Rejected:** an erased name that matches any grant, which would authorize strangers, and a hash of each name, which would confirm guesses.
- **Cost:** an erasure of a subtree reads all device records once for each 10,000 nodes. The names are in no backup, so after a restore that follows the rewrite such orders reach the inbox.
- **Test:** `ErasureScriptTest.authorizesQueuedWorkByAnErasedName`.
