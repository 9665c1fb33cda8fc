# An interrupted sign-out kept the replica

Found by a model's review of the rep app.

**How it showed.** The page ended between the removal of the tokens and the erasure of the replicas. The app showed its sign-in page, but the
accounts were still in the browser, and appeared after an offline sign-in under that name.

**Cause.** The tokens were the only list of the replicas to erase.

**Fix.** A sign-out first empties each token, and removes its item once the replica is erased. Each start erases the replicas with an empty token.
A separate marker was rejected on paper: it needs space in `localStorage`, and a second write.

**No bug in the SDKs.** A change of subject erases nothing, by [the contract](../../docs/apps/sdk.md#several-users-on-one-device), so a kill interrupts no erasure.

**Cost.** Such a start waits for the erasure.

**Test.** "the next start completes an interrupted sign-out" in `app.test.ts`.
