# An erasure missed the attempts whose redirect their shard lacked

- **Found by:** a model's reading for another store's attempt, and a model, testing the area back office, with `restore_revives_redirected_value`.
- **Symptom:** work was redirected to an account that was then erased. A failed attempt of it by another store kept the value. So did the first attempt after a restore to a cut before the retry. The report said `erased`.
- **Cause:** the link came only from the stored retry, which is on the home shard of the first attempt, and which a restore can lose.
- **Fix:** a rewrite adds each such redirect to the erasure, which every shard and the archive then get. The next scan begins at that first attempt.
- **Failed attempt:** a last scan that found a new redirect and no value did not store it, and began there again for ever. Seeds 310007874 and 310008224 of `ErasureScenario` never completed. Such a find now causes a rewrite (`ErasureLinkScriptTest.completesAfterLateWorkIfOnlyTheLastScanFindsARedirect`).
- **Cost:** about 70 bytes for each such redirect, and a longer last scan. Not measured.
- **Tests:** `ErasureLinkScriptTest.erasesAFailedAttemptThatAnotherStoreHasMadeOfRedirectedWork` and `ErasureRestoreScriptTest.erasesAFailedAttemptWhoseRedirectedRetryIsLost`.
