# A resent set can pass the bound of a later addition

Open. Found by a model's reading of the code, with [the rules' order](rules-ignore-resend-order.md).

**How it shows.** The backup has a stock of 10. Then `set 5`, `add 10` and `add -8` with a lower bound of 0 commit, from three devices. After a restore the last returns
first, which gives 2. The `set` then writes 5 - 8 = -3. The stock is 7 once `add 10` has returned.

**Cause.** A version stores the delta of an `add`, and not its bounds.

**Failed attempt.** [The patch](../../experiments/resent-bounds/README.md) stores the bounds with each resent version. A recomputed `set` fails
while a later `add` would break its bound, and is retried automatically. The checker has the same rule. The test of this bug then passes.

The counterexample: the `set`'s transaction also inserts a purchase, and the transaction of `add 10` marks that purchase as received. The `set` waits for the
addition, and the addition for the purchase. Two acknowledged transactions stay in the inbox, and the stock stays 2. Without the patch both commit,
and it is 7. When the `set` arrives, the server cannot know whether the missing addition needs it.

In seeds 1,000 to 1,999 of each of `reorder`, `rules` and `resend`, the patch stopped no `set`. With and without it, no seed failed, and 29 seeds of `reorder` and 38 of `rules`
left work in the inbox. So the seeds show neither a gain nor a cost, and the counterexample decided: the patch replaces an error that ends by itself with one that needs a person.

**Not coded.** The `add` could wait for the `set`, if its receipt named that. Every sale would then wait for the device that last counted the stock. Or the `set`
could commit without effect, and the missing `add` apply it. An `add` would then no longer commute, and the `set` would be silently lost if that device never returned.

**Tests.** In `RuleScriptTest`, `boundOfALaterAdditionHoldsForAResentSet` is expected to fail. `resentSetDoesNotWaitForAnAdditionThatNeedsItsTransaction` is
the counterexample, and fails with the patch.
