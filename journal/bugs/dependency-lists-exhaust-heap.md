# A long chain of dependents exhausted the heap

Found by a model's testing of the core, on real processes (`chained_dependents_exhaust_heap.py`). [An earlier fix](unreported-dependency-loses-redirect.md) caused it, so no release has it.

**How it showed.** An outbox had 6,000 small transactions behind one refusal, and each used the work of the two before it. Its upload ended two of three nodes with heaps of 768 MB.

**Cause.** Each verdict copied the `other_dependencies` of its predecessor and added its own, so their total was quadratic.

**Fix.** A verdict lists only its own dependencies. A retry reaches the others through `depends_on`. No attempt failed, and no cost is known.

**Test.** `DependencyScriptTest.listsNoDependencyOfItsPredecessor` failed without the fix.

A second model's testing reran the script: all 6,000 got verdicts in 25 s. In 72 cases on real processes, with retries by the Java SDK and the inbox, a dependent still got the redirects of its predecessor's dependencies.
