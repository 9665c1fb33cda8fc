# Rules judged a resend by the state that later resends had made

Found by a model's runs of `ReorderScenario.runWithRules`, and by its reading of the code behind them. No release has receipts.

**How it showed.** Seeds 1,000 to 7,499 had no silent difference. Of them, 218 left acknowledged work in the inbox, 24 first for a rule.

1. Seeds 3104 and 3290: the office moved an account into a sealed subtree after an order, and returned first. The order was `RULE_VIOLATED` for good.
2. Seed 7468: an order took 4 from the stock, and the office later set it to 0 and returned first. The order broke `min: 0`, although its `add` had no effect.
3. By reading: `set 5`, `add 10` and `add -8` had committed. The last returned first, and then the `set` wrote -3 under `min: 0`.

**Cause.** The rules saw each operation before the resend's order was applied to it, and only the current path.

**Fix.** A signed resend passes a seal if only later resends have changed its path. A superseded `add` has no result to check, and a recomputed `set` is
checked with its result. Rebuilding the original path was rejected. A superseded move leaves no version, so that path can be one at which
the work never committed. It could then bypass a bound, or be stopped by a seal that it had left.

**Still open.** The attempts are in the files on [a later move](later-move-denies-resend.md) and [a later bound](resent-set-passes-later-bound.md).

- A later move can put the node under a bound, and other resends can reach a bound first. The work waits in the inbox.
- In case 3, the `add`'s own bound is not checked again. A field's version stores the delta, and not the bound.

**Cost.** A forged receipt passes such a seal too; see [the receipt secret](receipt-secret-outlasts-key.md).

**Tests.** In `RuleScriptTest`: `acknowledgedOrderReturnsAfterItsAccountWasArchived`, `boundDoesNotStopAResentAdditionThatALaterSetHasReplaced` and
`boundHoldsForAResentSetWithItsLaterAdditions`.
