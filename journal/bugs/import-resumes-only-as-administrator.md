# A part resumed only with an administrator's token

N70. Found by a model, testing the importer.

**How it showed.** After a rename of a node that a `path` key had selected, a writer could not resume the interrupted part.

**Cause.** The first run records its snapshot as the base of a transaction, and only an administrator could read that, because a record has its store's secret.

**Fix.** With `base_only`, `/v1/transactions/find` gives any token the base of a transaction that its subject has uploaded, and nothing else.

**Cost.** One field in the request. A node of 0.4.0 ignores it, and still needs the role. So does a run with another subject's token.

**Test.** `ImportKnownIssuesTest`: `resumesPartWhosePathHasChangedWithoutTheAdministratorRole`, `givesAWriterOnlyTheBaseOfItsOwnTransaction`.
