# An erasure ignored seals, unknown fields and a changed path

- **Found by:** a model, testing the area privacy and the console, with `erasure_ignores_seal` and `erasure_key_ignores_path`.
- **Symptom:** an erasure destroyed sealed history. One of the field `phone email` ended as `erased` beside both values. A used idempotency key with another path got the first report. The console confirmed a subtree by its ID alone.
- **Cause:** rules judged only the removal, which was empty without a current value. Nothing asked whether a field had existed, and a path was never compared.
- **Fix:** the removal names absent fields too, and `ErasureChecks` checks the seals on the last path of the target and of each duplicate. A field that no member has had is an error, unless pruning can have removed it. A resend compares its path with the one that the node had. A dry run returns the path, which the console and the command show.
- **Cost:** a value that only a refused or queued transaction has cannot be erased by its field name. A resend whose last name is erased matches any name that no sibling had.
- **Test:** `ErasureApiTest.obeysASealOnValuesThatOnlyTheHistoryHas`, `refusesAFieldThatNoMemberHasHad` and `refusesAUsedKeyForAnotherPath`, and "erases a field" in `console.test.ts`.
