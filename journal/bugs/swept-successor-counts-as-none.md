# A resend passed a successor whose write was swept

- **Found by:** a model, reading each reader that can reach below a sweep.
- **How it showed:** after a restore, a resent `add` committed although a later stock count had returned first. The ensured node had been deleted, swept and ensured again meanwhile.
- **Cause:** the search for successors found no version of the field, and took that for no write. The contract makes pruned history that could hold a successor a conflict.
- **Fix:** a delete of the ensured node between the cut and the horizon is such a conflict.
- **Cost:** that work waits for a person also if the field had no successor.
- **Test:** `PrunedSuccessorScriptTest.additionDoesNotPassAStockCountThatIsSwept`.
