# Orders at a `max` took turns

- **Found by:** a model, testing stalls. Script `stalls/upper_bound_serializes_orders`.
- **How it showed:** 100 reps ordered for an account at its credit limit, with 20 ms between the nodes. They committed 17 to 21 orders a second under a `max`, and 444 to 564 under a `min`.
- **Cause:** an escrow knew below which value all its guards fail, but not above which. So two additions that could only run their `otherwise` under a `max` did not commute. `LockTable` had a second copy of that rule.
- **Fix:** an escrow has both limits, and one function decides whether it fails throughout the range of values that the other holders can produce.
- **Result:** 355 orders a second under the `max` and 319 under the `min`, in one run of the script on a busy machine. Before the fix, the simulation committed 60 orders in two seconds under a `max`, and over 1,000 under a `min`.
- **Rejected, without a build:** deriving the limit from the `max` and the sum of the deltas, which 0.4.0 already sends. That is wrong for an upload with several orders, of which a small one can still pass.
- **Cost:** a lock with a `max` is one decimal longer. Release 0.4.0 cannot decode that, so such orders take turns until the upgrade is final.
- **Tests:** `EscrowTest.treatsBothBoundsAlike` compares 20,000 random sets of holders with their mirror images, and tries each order of those that share. `LockFairnessScriptTest` compares the rates.
  Two of its other tests had relied on the bug for orders that take turns. Those orders now have a second guard, which passes.
