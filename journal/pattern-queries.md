# Queries across parents, and live totals

## Problem

`queryChildren` covers one parent, so a monthly total was nested loops over `getChildren`. Under `watch`, each save read every order line again,
and took 785 to 1,667 ms in a model's evaluation with 129,000 lines. The goal was 20 ms.

All figures are from `TotalsBenchmark` and `npm run bench-totals`, on a **busy** machine with 32 cores at a load of 110 to 170.
[The manual](../docs/apps/queries.md#a-live-monthly-total) has the current ones.

## The interface

| Option | Judgment |
|---|---|
| SQL on the replica | Pending work is not in SQLite, fields are in one blob, and sums would be floating-point |
| One `query` that returns nodes and groups | Most options apply to only one of the two, and a total would pay for a sorted list of its lines |
| **`queryNodes` and `queryTotals`** | The first reuses the options, the packed index and the paging of `queryChildren` |
| Callbacks for the filter and the key | The state could not be found again by the query's value, JSON could not carry it, and the SDK would not know which fields matter |

A line has no date, and no amount. So a field can be an ancestor's (`../date`), a group can be a prefix, and a sum can multiply fields.

A subtraction leaves the scale of the removed value behind, so 1.5 + 0.25 − 0.25 would print as 1.50. Sums drop trailing zeros, and then do not depend on history.
Text in a summed field is counted in `invalidCount`. Throwing would let one bad line hide a year, and skipping it silently would give a wrong total.

The evaluation's failed search was "lanterns metal" for "WHITE METAL LANTERN". Words already matched in any order; the cause is the plural.
No stemming was added, because each rule belongs to one language.

## The state

| Design | Judgment |
|---|---|
| A record for each matching node | Not built. A manager has 5 million lines, and an ID with its map entry alone is over 100 bytes in TypeScript |
| A subtotal for each parent | Not built. One change among 100,000 products would read them all, and `**` has no single level of parents |
| **A subtotal for each subtree of up to 64 nodes** | 3 MB for a rep, and 109 to 138 MB for a manager. A change reads at most that block again. No other size was tried |

An update gets the changed nodes with their former and new parents. It detaches the entries of those and of their ancestors, descends from the root along them,
and keeps an entry whose level, incarnation and inherited values are unchanged. What stays detached is subtracted. So a move, a merge, a delete,
a refusal and an erasure need no code of their own.

Local changes come from an append-only log in each view, to which a rollback appends too. When the view is replaced, both logs count as changed.
That also makes a query inside a transaction right. The TypeScript store already listed a download's changes. Java reads them from the chunks and the replica
before the download is applied, so `DeviceStore` has no new method.

| Change, by itself | Before | After |
|---|---|---|
| Keeping a moved entry also below a parent that is scanned anew: nodes read for an account that moves to an empty territory | 1,202 | Under 100 |
| Telling a block's own change from that of its children: the query's median for a merge of 100 orders, Java | 14–15 ms | 0.4–0.5 ms |
| The same in TypeScript, where the next row's change came with it | 34–36 ms | 0.7–0.8 ms |
| Parsing a decimal without its protobuf message: a rep's first run in TypeScript. The noise is as large as the gain | 1.6–1.8 s | 1.2–1.7 s |

## Wrong guesses

- The first version looked for a reusable entry only below a reused parent. A test that counts reads showed that a move into a small territory scanned the account.
- A merge was expected to cost little, because it moves only the orders. But a moved order looked the same as one that had lost a line.
- Java's listing of a download first ran after the check of the cursor. A read that finds damage discards the staged chunks, so the rest would have been applied without them. It now runs first.

## Storing a total

A manager's total took 34 s in Java and 65 s in Node.js after each start. Its state is now stored, and restoring it is the same as replacing the view:
the nodes of the former change log, and those that downloads have changed since, count as changed.

| Design | Judgment |
|---|---|
| Storing every entry as it was in memory | Not built. 250,000 objects would be decoded at each start, into the 109 to 138 MB that they took before |
| Storing one subtotal for each account | Not built. The first change in an account would scan its 2,100 nodes, and a start would do so for each account with a pending order |
| **The blocks of one parent as one serialized value** | Chosen, in memory too. A change to a block always marks its parent, or ends with an ancestor, so only marked parents are unpacked |

Java keeps the state in the replica's database, where triggers log the changes within each download's transaction. In TypeScript a write to that file would need a new version of it,
and a browser would read it block by block. So it is a record whose key begins with the file's name, and is deleted with that. The table `versions` had kept up to 1,000 IDs of each download,
which a manager's morning exceeds. A fixed 200,000 failed the test that an unsubscribed store shrinks, so the bound follows the file's size.

After a start, the manager's total now takes 558 to 816 ms in a new JVM, and 27 to 52 ms in Node.js, which has read the record during the open. Those are three runs each, on shared cores at a load of 120 to 150.
The state has about 26 MB in TypeScript. Java's heap for it is 39 MB after a scan, and 20 MB after a start.
The query's part of a save rose from 0.5 to about 1.2 ms, probably because the first save in an account unpacks its orders. The whole save took 14 to 25 ms there, so those runs do not show that it meets 20 ms.

## A model's review

A model that had not written the queries installed the packed SDK and the jars outside the checkout. It drew patterns, conditions, searches, groups and sums over values of all types, and compared them
with its own recomputation after each random step: saves, aborts, conflicts, moves, merges, deletes, downloads below pending work, changes of the subscriptions, erasures, resets and restarts.

| Runtime | Seeds | Steps | Comparisons | Wrong |
|---|---|---|---|---|
| Java | 35 | 5,100 | 26,798 | 0 |
| Node.js | 35 | 5,100 | 26,321 | 0 |
| Chromium 156, Firefox 153 and WebKitGTK 2.50 | 6 each | 600 each | About 3,400 each | 0 |

That model had by then written the storing of totals, so that part has had no second author's review. Five seeds of each SDK had 11,000 further nodes. The other runs lowered the
threshold for storing to 150 nodes. A restore that ignored the former change log failed in one of four seeds. The review did find [a leak](browser-erasure.md#downloads-indexes-and-totals).

## What remains

- **The very first run** of a query reads every node. At a manager's size that is 42 s in Java, and 390 to 400 s in Chromium at a load of 70 to 170, where the requests for blocks take
  about two thirds. Only totals that the server computes, or a scan in steps behind an asynchronous interface, would remove the wait.
- `queryNodes` is not stored. Its index has an entry for each match, by estimate 40 MB for one month of a manager's lines.
- **Deleting an account** takes 76 to 161 ms, of which the query has under 1 ms. The rest is the transaction itself, which reads the subtree to record what it discards.
- A download that removes an account looks up each of its 2,100 nodes, for 14 to 38 ms.
- No Android device or tablet was measured.
