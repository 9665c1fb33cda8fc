# A node named .rules kept the administrator from setting rules

Script: `access/k28_k30_k31_documented_gaps`. Found by a model's reproduction of K30.

**How it showed.** Before the first `rules set`, a writer of `/` inserted `/.rules`. Every `rules set` then failed with `GUARD_FALSE_AT_BASE`.

**Cause.** The request ensures its node, and an `ensure` fails if an ordinary node has the name.

**Fix.** The same commit first renames that node to `.rules-ID`, so nothing is lost. A merge of the rules' node was tried too, and forwards nothing.

**Cost.** One more lookup in `rules set`.

**Test.** `RulesTest.insertedNodeWithTheNameOfTheRulesIsRenamed`.

A second model's testing found that the writer could take the new name too, since it had the node's ID. It now has the transaction's ID, and the test takes the former name first. A namesake after a delete or merge of the rules' node passed on real processes.

A third model's testing took both names on a real node, and sent six concurrent `rules set` requests. One committed, the others reported the conflict, and pending work
under the namesake committed. The changed test fails with the former name.
