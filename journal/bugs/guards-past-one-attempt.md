# Guards that read more than one attempt can hold (open)

N47, N68, and a delete past about 400,000 ended references. All three were stated limits without a test. A model reproduced each, and studied a fix. **No fix was built**, and none is shown to be impossible.

| Case | Result | Test, marked as expected to fail |
|---|---|---|
| A guard searches a chain whose summaries exceed an eighth of the heap | `OVERLOADED`, so the upload stays pending | `ChainTest.searchesAChainWhoseSummariesExceedTheLimit` |
| A delete of an unchanged subtree of 35 MB, after an unrelated refusal in its outbox | `LIMIT_EXCEEDED` | `LargeEndingScriptTest.commitsADeleteThatComparesOver32MiB` |
| A delete of nodes to which 600,000 ended references were written since its base | `LIMIT_EXCEEDED` | `LargeEndingScriptTest.commitsADeleteAfterHalfAMillionEndedReferences` |

The checker rejects the last two verdicts too.

**Cause.** An evaluation holds all that its guards have read, under its locks, until it decides.

| Case | Option | Why it was not built |
|---|---|---|
| Chain | A verdict in place of `OVERLOADED` | It would depend on the heap, and each later order would load the same chain |
| Chain | A higher limit, now that the caches yield | It only moves the limit, and one evaluation would exceed the tasks' share further |
| Chain | Arrays in place of links | By estimate ten times the length, and still a limit. No limit needs a stored index of facts, which [adds writes to every commit](../read-memory.md#chains) |
| Subtree | Read only the changed facts, and those that the failed operations named | The most promising. A failed delete or merge hides facts that it does not name, and a mistake there discards unseen data. Recovered work would keep the limit |
| References | Check them in pages before the attempt, and remember the checked range | It needs a cursor in the peer protocol, and a proof that an ended reference stays ended when its source is reopened |

A sync, and the same delete again, avoids the last two.
