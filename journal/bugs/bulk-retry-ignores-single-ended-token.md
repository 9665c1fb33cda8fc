# A bulk retry used the grants of a token that was ended alone

- **Found by:** a model's reading of the bulk retry, reproduced by the test below.
- **Symptom:** after `tokens end --only`, a bulk retry committed that token's refused work. So it did if the store had synced between an ending's `issuedBefore` and the command.
- **Cause:** it compared the store's last sync with the cutoff, which such an ending lacks, and which can precede the last use of the token.
- **Fix:** an ending has the time at which it took effect. A bulk retry leaves the work of each store of that subject that has not synced since.
- **Rejected by reasoning:** recording the token of each sync is exact, but adds a field to every upload.
- **Cost:** the subject's other stores also need a sync, or a retry by ID. An ending from before the upgrade was final has no such time; repeat its command.
- **Test:** `BulkActionsTest.retriesNothingWithTheGrantsOfATokenThatWasEndedAlone`.
