# A rule's bound stopped a resent set at an intermediate value

Found by a model's testing of [an earlier fix](rules-ignore-resend-order.md), which caused it, on real processes (`rule_cases.py`: 11 histories, each in 6 orders of return).

**How it showed.** Under `min: 0`, one transaction ran `set 5` and `add 10`, and another then `add -8`. After a restore the second returned first.
The first stayed in the inbox as `RULE_VIOLATED`, and the counter stayed 2 instead of 7. Without the rule, both returned.

**Cause.** The rule judged the recomputed value of the `set`, -3, which its transaction never leaves.

**Fix.** That value is not judged if a later `set`, or an `add` without `otherwise`, writes the field in the same transaction. The rule judges their result. No attempt failed.

**Still open.** No fix was coded for these. The work is in the inbox.

- The `add 10` is in another transaction, which needs a node that the `set`'s transaction inserts. Once `add -8` is back, no order of the other two keeps the bound after
  each commit. The server keeps the bound, since the device with `add 10` may never return.
- The transaction is `set 5`, `add 1`, `add 9`, or it is `set 5`, `max 15`. The rule still judges an intermediate value. A fix would judge a recomputed field once, at the end of
  its transaction. `setCommitsIfItsTransactionAddsEnoughInTwoOperations` is expected to fail.
- A rep moves a node into an account, which the office then moves under a seal. If the office returns first, the rep's move "would move to a path with other rules".
  The earlier fix did not cause this. Skipping that check would let a forged receipt move unchecked values under a bound.

**Cost.** A recomputed `set` that breaks a rule scans the rest of its transaction.

**Tests.** In `ResentRuleScriptTest`, `setCommitsIfItsTransactionAddsEnough` and `setCommitsIfItsTransactionReplacesIt` failed without the fix. Each open case has an expected failure.

A second model's testing ran 10 more histories on real processes, each with both SDKs (`allow_cases.py`). The bound held in all six whose transaction would have left
a negative value. Two of the other four returned, and two are the second open case. The one with `max` also fails without rules, because `max` and the later `add` do not commute.
