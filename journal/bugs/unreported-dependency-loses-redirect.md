# A retry lacked the redirects of a dependency that its verdict did not report

- **Found by:** a model's testing of [the fix for omitted dependents](omitted-dependent-loses-redirect.md) (`unnamed_dependency_loses_redirect.py`).
- **Symptom:** an order was redirected to another account, and its refund credited the old one. The refund had failed for a reason of its own
  before it reached the order, or it named two refused orders.
- **Cause:** retries followed only `depends_on`, which describes the first failure.
- **Fix:** a failed verdict lists its `other_dependencies`: the failed pending predecessors that were to insert a node which it names or pins. Retries
  inherit their redirects too. The retry of one dependency leaves out a dependent that needs a different redirect of another.
- **Rejected:** finding the creator by the nonce in a node's ID, which cannot tell work that was made after the redirect. Applying the other redirect within
  the same retry was rejected too, since the IDs that it ensures would misdirect the other dependents.
- **Cost:** a field in `Verdict` and `EarlierAttempt`, and one pass over a transaction that fails behind a failed one. Speed was not measured.
- **Tests:** `RetryRedirectTest.retryInheritsRedirectOfADependencyThatItsVerdictOmits` and `dependentOfTwoRetriesGetsTheRedirectsOfBoth`, and
  "a dependent of two retries" in `retry-redirects.test.ts`.

## Ensured nodes and fields

Two orders usually share an ensured parent and a counter, so naming those cannot make a dependency. `DependencyFinder` therefore reads the tree after the failure. It lists the predecessor that was to
ensure a node which the transaction does not ensure, and which is live neither now nor at the base. It also lists the one that was to write a field whose guard is false, if no other chain has changed that field.

- **Cost:** such a failure can read the history of a field. The read is optional, so it changes no verdict.
- **Tests:** the four cases of `retryInheritsRedirectOfAnUnreportedDependency…` failed without it. `orderDoesNotInheritTheRedirectOfAnOrderWithTheSameParentAndCounter` holds the limit.
