# Refused predecessors exhaust the heap (open)

Found by a model's testing of the core, with `failed_predecessors_exhaust_heap.py`.

## How it shows

A store uploads transactions of 25,000 inserts under a deleted node, one in each request, all with the same base. On one node with a heap of 384 MB, on a busy machine, the
first took 0.6 s, the 10th 3.4 s and the 25th 27.7 s. After 26 refusals the node exited with an `OutOfMemoryError`. This was one run.
Without the delete, 28 such transactions committed, the last in 0.2 s.

## Cause

A refusal has an effective base. For it, `Chain` loads all stored predecessors above the base, and keeps their decoded operations outside `EvaluationMemory`.
Each upload does so again.

## Why it is open

No fix was coded. Omitting the operations of failed predecessors that are not pending would help this script, but no real outbox, in which they are pending.
The search for dependencies reads those, so a fix needs a stored index of the facts that they name. A limit would turn refusals that can be retried with
their dependencies into verdicts without them.

## Test

`ChainTest.loadsABoundedNumberOfRefusedPredecessors` is expected to fail. It counts the loaded transactions, and does not run a node out of memory.
