# A checker that computes the one verdict

## Problem

[The first checker](checker.md) guessed what an author's view had shown, as the server did, and accepted any
plausible cause. It passed twelve wrong or doubtful histories, among them a delete that ended an order. Each
disagreement with the server had been settled by accepting one more case, and a model's review had found five
of those too loose.

## Decision

| Option | Judgment |
|---|---|
| Keep required and permitted failures, and tighten them | That is how the loose checks arose. Not tried again |
| Compute the verdict from [the contract](../docs/concepts/validation.md), and compare for equality | Chosen. It needs a contract that fixes every tie, so writing it produced nine questions before any run |
| Equality alone | It proves only that two programs follow one text. A hole in the text passes both |
| Equality, and a separate check of the invariant from displayed views | Chosen. It found each hole below |

The first version was written from the contract and its Python model, without reading the evaluator. After
that I read the server's code to explain disagreements, and changed both sides for the amendments below. So
those rules are not independently implemented; only the check of displayed views is independent of them.

A view is recorded once for each transaction, and the checker applies the earlier operations itself. One for
each operation would have needed hooks inside the SDK's helpers and retries.

Each epoch is replayed from the start. Rolling one model back to a backup would have needed an undo log of
the whole run, and a restore can return to a branch that an earlier one had left.

## The model's oracle

Its two lenient parts would have let losses pass. `DisplayCheckerTest` has a history for each but the third.

| The oracle accepts | The checker |
|---|---|
| Behind any own work, a value that any earlier view of the device displayed | Only what the snapshot at the effective base and the own commits yield |
| Overwriting an unseen removal of a field | Reported |
| Any edit or delete of a node that no view holds | Judged by the snapshot at the base |
| All uncarried nodes below an excluded node, also one that a failed move was to save | Only where the base and the own work put them |
| Discarding an unseen name or parent | Reported |

## What the runs found

Of the first 500 conflict seeds, 18 failed. Only 3 were disagreements about a verdict. One was a bug of the SDK, and
the other 14 were the checker's own: it lowered pinned timestamps after a restore, and crashed on an `ensure`
that reopens its own parent.

| Effect | Found by | Fix |
|---|---|---|
| **A lost order.** A failed delete hid a downloaded order, and a second delete by ID ended it | Displayed views, 8 in 10,000 seeds | Clause (a) at the effective base |
| A delete discarded an unseen move that a failed move hid | Displayed views, 4 in 10,000 | The same |
| **A lost update** behind pending work that a clone had committed | Displayed views, 1 in 40,000 | That work lowers the effective base |
| **A lost order** behind a pending delete that commits: an ancestor had left its subtree, and a second delete by ID ended the order | A directed test, after a seed showed a hidden reference | A pending delete or merge lowers the effective base |
| **A lost order** behind an own `mergeWithChildren` that combined a node in the view alone | A directed history for the checker | A delete of a node outside the view fails there |
| An `expectChildren` that observed nothing passed behind an own `mergeWithChildren` | Displayed views | It fails there |
| **A wrong replica**: a node that one commit inserted and moved, in a partial scope of a busy partition | Replica digests, 1 in 20,000 | The change index marks its first position |
| `HISTORY_PRUNED` in place of `BASE_LOST`, which no device retries | Equality, 33 in 10,000 | A replay reads no predecessor |
| A rename to the present name needed no grant on the new path | Equality | It does |
| An order was refused in the name of its author's own `ensure` | The count of imprecise conflicts | Step 3 ignores live nodes |
| An order named an unrelated own addition, or a rename that was undone | The same | A failed own operation comes first |
| `invalid` for a true conflict behind an own `min` | A directed test | The direction is ignored there |

Two races are in the contract now, because the server's result is harmless and a lock would cost every order:
a shared counter lock can miss concurrent additions, and a `resolve` can miss an unacknowledged verdict.

**Wrong guesses.** I first called a conflict imprecise if the view showed the *failed* facts that it wrote. That
reported orders whose cause was a decisive merge. The first check of copied values reported any `set` that
happened to equal a displayed value. And I blamed the wrong replica on the storage of a retry's nodes, because
its new parent was one.

Of 48 findings of the check of displayed views and of grants in a run of 615,000 conflict seeds and a part of the
short histories, most were false alarms. The check did not know which nodes a view holds without fields, and it
applied own merges to uncarried nodes. Each correction makes it accept more, so another model tried to fool it
afterwards, and succeeded three times. The check is no longer short: it needs about 400 lines, and as many for
its tree.

A [review](validation-review.md) also passed ten forged histories through, all by inputs that the checker trusted.
Of its two open points, a grant that was withdrawn before the base is now rejected. The views of conflict seeds 78
and 472 differ from the tree in an ensured node that the view holds without its fields, which is a documented limit.
An edit there observes nothing. Views are still trusted.

## A second round of forged histories

A model that had not written the seven latest amendments wrote histories that resemble what each accepts. `ForgedExcuseTest` has them. Seven passed:

| Forged history | What passed it | Fix |
|---|---|---|
| A `mergeWithChildren` discards an uncarried namesake | The check of displayed views, as a node that the view lacked | No excuse covers a namesake |
| A merge with an observed hash copies a failed addition | The same check, which looked only at merges of earlier SDKs | It also looks at a copy that replaces a discarded value |
| Another device sets a counter away and back, and the author adds to it and then overwrites it | The same check, because any own version above the base ended its search | Only an own overwrite ends it |
| A refusal misses an addition that a `set` follows | The check of verdicts | Only the newest run of additions can be missed |
| A refusal misses the decisive addition behind an own `max` | The same | The sum is checked there too |
| A resolution lacks its author; another subject gets it with one | Nothing checked the receiver | Both are violations |

The restore scenario now also bounds a backup's horizon by the bases that the devices have sent.

The nine seeds in which server and checker named different causes for a taken name were all in step 4. The checker took an own insert as naming
every edge of its parent, and the server as naming none; the contract says that a fact is one edge. That sentence of the contract has since been replaced.

Full seed 20196339 exceeded 60 s, because each discarded fact rebuilt the whole tree and each node scanned all facts. With an index by node and parent, and each
reconstruction cached for its operation, it takes 6 s with the JVM's start.

The same review found two faults outside the checker. A delete by ID, behind two own deletes that had hidden an order in turn, would have ended that order
under a proposed simpler rule, which was then not adopted. And a token could move a node to its one granted name under a parent, and rename it to any name there.

## Cost

A generated history of 294,000 orders of 14 operations, 6,000 edits and 6,000 refusals, without replicas (320 MB).
The two versions ran alternately on 4 cores of a machine with a load of 60 to 90.

| Checker | Seconds | CPU seconds of the replay's thread |
|---|---|---|
| `f144a83` | 17.8, 16.5, 17.9 | 14.1, 13.2, 14.5 |
| Exact | 17.4, 19.4, 19.9 | 14.6, 16.2, 16.7 |

It now keeps the content of committed transactions, because the search for a cause reads own operations. I did
not measure the heap. The package grew from 6,096 to about 7,300 lines, with restores, retries and displayed views.
