# Checking histories without sharing code

## Problem

A storm has 1.5 million transactions, 15 million nodes and 60,000 replicas that each hold a price
list of 100,000 entries. Comparing each replica node by node would be 6 billion comparisons. A
deterministic simulation has the opposite need: 100,000 tiny histories. And a checker that calls the
server's guards would repeat the server's mistakes.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning, without measurement.

- **Replay, not search.** Every verdict, also a refusal, carries a unique timestamp, so there is one
  order to verify and none to search for.
- **An independent model.** It was written from the semantics and the `.proto` comments, without
  reading the server's validation. A test forbids dependencies on the product. It keeps every
  version with its writer, and derives an author's known state by filtering versions. Writes that
  change nothing (an ensure of a live node, a delete of an ended one) are versions too, because
  they do change what their author knows.
- **An additive digest, kept by level.** Each model node holds the digest of its descendants at each
  depth. A write updates its ancestors, and the digest of any scope, with depths and exclusions,
  costs its subscriptions. One digest for each subtree would have walked the price list for every
  subscription with a depth. A Merkle tree would have made each device keep inner hashes.
- **"In scope" means "changes the scope's digest".** That gives the watermark check without a second
  implementation of scopes. It runs only for a sync whose watermark is below an acknowledged commit.
- **Required and permitted failures.** A guard yields failures, each with its possible causes. A
  commit must have no required failure; a refusal must name a cause of any. Predicting one verdict
  would have copied the server's choices into the checker. That was wrong; see
  [the exact checker](exact-checker.md).
- **No guess about a transaction without a verdict.** Trying both outcomes at every position is
  exponential. The check says that it is incomplete.

## Cost

A generated storm history (1,515,201 commits, 18.2 million operations, 15.2 million nodes, 60,000
replicas, 1.9 GB) took 107 s and about 10 GB of heap after collection, in one profiled run on a busy
machine. It had no refusals, and its recorded digests were placeholders, so it measures cost only.
No method had more than 12% of the samples, and it was not tuned. Random histories of about 30
transactions took 1.9 ms each, and those of about 140 took 8.3 ms.

## What random histories found

All 352 written test cases passed at the first attempt, which proved less than it seemed. Random
operations from four SDK devices on a tree of a dozen nodes (`RandomWorkload`, 16,000 seeds of 60
steps and 2,500 of 300) found mistakes on both sides.

Wrong guesses in the checker:

| Assumed | Counterexample |
|---|---|
| A write that does not lower a value cannot break a lower bound | On an absent field, an unseen `add 0` makes the author's `min 1` yield 0 instead of 1 |
| A write that restores the known value is never the cause | The guard was false at the base, became true, and that write made it false again |
| Any write of a failed predecessor to a missing node could have helped | Its delete or merge of that node could not |
| Forwarding follows any merge at the path | After a merge into an ancestor, the path leads back to the merged node. The semantics leave that open |
| A path in the author's view starts at the root | A merge can put the author's node under one that it has never seen |
| A failed delete of any ancestor could have freed a name | Only that of the holder, or of ensured nodes that are then opened again |

In the first version of the server:

- `expectChildren` committed after an unseen delete of the author's own earlier insert.
- An upload failed with an internal error on every retry, if it named the ensured child of a failed
  transaction in the same upload.
- A type conflict on a bounded `add` with a fallback was reported as invalid.
- A live reference to the alias of a forwarded ensure was stored unforwarded, so it named no node.
- Transactions fell with a failed predecessor whose effect they did not need.
- A refusal named a node that was created in an account after it had left the device's grants.

The demo and the smoke storm showed none of these: realistic traffic is too sparse.
