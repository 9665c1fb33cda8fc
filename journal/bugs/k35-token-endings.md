# Every token ending stayed in the heap

K35. Found by a model's reading of the access checks.

**How it showed.** Each `token end` added an entry to every node's copy and to every shard replica's, and each change sent the whole
list to all nodes. A daily rotation for 40,000 reps would add 14.6 million entries a year.

**Cause.** The endings were a plain set, although a later one usually covers a subject's earlier ones.

**Fix.** `TokenEndingSet` keeps only the endings that no other covers. The ending of one token now records its issue time, so that
a later ending of the subject covers it too.

**Rejected on paper.** Dropping the ending of an expired token: a clock that is corrected backward would revive the token. Deleting
covered endings from the store: a backup reads them in key order from the live store, and could miss both an ending and the one that replaces it.

**Cost.** `TokenEnding` has a new field. Covered endings stay on disk, as verdicts do. Those of single tokens that an earlier
release wrote stay in the heap.

**Test.** `TokenEndingsTest`, `EndedTokensTest.keepsOnlyTheLatestEndingOfASubject` and
`TokenEndingTest.replacesTheEndingsThatALaterOneCoversAndRevivesNoToken`.
