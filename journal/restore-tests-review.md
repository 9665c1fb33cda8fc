# The tests and scripts that the redesign of restores changed

This is a model's review of commit 6a12a6cb, by a model that wrote none of the product. It found no loss and no wrong answer of the product,
one false alarm of the checker, and several promises without a test.

## The scripts of old bugs

Of 150 scripts, 134 passed on a busy machine. The areas `deployment`, `routing` and `verdicts` were not in that run. None of the other 16 is a regression outside the contract.
Each passed one later run, 13 of them with [`waiting-work.patch`](../experiments/script-corrections/README.md). No control ran.

| Cause | Scripts |
|---|---|
| Work waits in the inbox, as the contract now says | The [six known ones](promise-review-0.4.0.md#work-that-waits-for-a-person), and `restore/old_sdk_edit_after_restore` |
| A trigger that raced | `backup/failed_backup_advances_horizon` |
| `cluster init` needs `--archive` and `cluster found` | Two of `import`, and `known/k10_quadratic_transaction` |
| Another status text, or another file format | `cluster/log_start_damage_undetected`, `stores/damaged_log_drops_orders` |
| Only a build of release 0.1.0 was missing | Three of `backup` |

Two results are worse than in 0.3.0, although the contract allows them:

- **Neither skip nor consent gives the original value** if a `set` returns after a later `max`. A skip keeps the backup's value, and consent overwrites the `max`.
  A person must consent and then repeat the later write. The entry shows only the first successor.
- **An edit of SDK 0.1.0 waits in a lost view**, because it recorded no observed value. The changelog did not say so, nor that equal edits and merges of referenced nodes wait. It does now.

## The eight deleted classes

Their assertions were compared with today's tests. Those about receipts, recomputed values and the override's repairs went with their subject.
These promises had no script of their own, and the product keeps each:

| Promise | Now in |
|---|---|
| An order waits for the reopening of its merged node, and a pending `ensure` does not block it | `ReopenedNodeScriptTest` |
| The server retries in an idle cluster, undoes no later edit, move or rename, and leaves work to a person after a second restore | `RetryTriggerScriptTest` |
| Pruned history that could hold a successor conflicts | `PrunedSuccessorScriptTest` |
| A successor is found behind 40 later versions. An order waits behind the delete of its first parent | `SuccessorScriptTest` |
| A salvage keeps 1,500 orders, moves across shards, fallbacks, retries with redirects, prepared attempts, token endings and rules | `SalvagedWorkScriptTest` |
| The checker accepts only the right abbreviated hash, and no grant that a lost move had given | `ForgedDiscardTest`, `ForgedClaimTest` |

A chain of missed splits, and a retry with over 1,000 redirects, were not ported to the salvage.

Four checks were then removed from the product and the checker. The new tests noticed the salvage's settings and the abbreviated hash, but neither check for pruned history.
The first version of that test had shortened the retention period and the pin lifetime, but history is also kept for the resend period. With that shortened too, it notices both.

The corrected test then showed the false alarm: the checker demanded the name of a successor whose version was pruned. The contract now says that such a verdict names none,
and the checker accepts that only from a device whose pin can have ended.

## Other changed tests

| Test | Finding |
|---|---|
| `ResentGuardScriptTest` | Its five waits follow from rule 1 and from the guards. But none showed that the work can still commit. Each now resolves it |
| `RestoreScenario` | Since 773e4626 it excused every verdict with a claim that no device had sent, also from the check for duplicates. It now excuses only the retries that the checker judges. The repository does not name the seed behind that change |
| `ForgedClaimTest` | Two cases failed since the contract counts a resend's verdict as part of a view. They now follow it. `ForgedLostVerdictTest` has the pending predecessor |
| `UnicodeNameTest` | The stub is needed, since no operation can store such a pair any more. The lost assertion on the grant needed no pair, and is back |
| `ForgedNameTest` | The deleted case needed a merge that the contract now refuses. Its two replacements check both verdicts |
| `MemoryBudgetScriptTest`, `FailoverTest` | One changed only its input, to keep its segments large. The other only gained a test |
| `SimulateCommandTest`, `ApiDescriptionTest`, `RoundTripScriptTest`, `RegionStormScriptTest`, `SyncMessageScriptTest`, `FullDiskTest`, the console's test of a retry's arguments | As strict as before, or stricter |
