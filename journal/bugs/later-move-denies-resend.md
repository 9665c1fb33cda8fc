# A later move under an allow rule stopped acknowledged work

Found by a model's reading of the code, with [the rules' order](rules-ignore-resend-order.md). No release has receipts.

**How it showed.** A rep's order committed, and the office then moved the account to a path where reps have no permission. After a restore the office
returned first, and the order was `RULE_VIOLATED` for good.

**Cause.** `allow` was judged only at the current path.

**Fix.** If only later resends have changed the path, a signed resend also has the permissions of the path that the backup and the earlier resends give.
Passing every `allow`, as for a seal, was rejected: with a forged receipt and a forged rename, a token would get permissions that it never had on that node.

**Still open.**

- A superseded move leaves no version. If only its destination had permitted the work, the work waits.
- A later move under a rule on a field's value, such as a bound, still stops the work.

**Failed attempt.** Skipping the bound of an `add` after a later move brings that order back, but breaks the rule. An account with a stock of 10 moves under `min: 0`, gets
`add 10` and `add -15`, and moves again under the same rule. If the last move and `add -15` return first, that addition commits. The earlier path
is no help, because it is the backup's, which has no bound. A receipt that listed the rules of the first commit could tell the two apart. That was not coded.

**Cost.** A forged receipt gets the token's permissions at a path that the node had in or since the backup. A denied resend of a relocated node locks the former ancestors too.

**Tests.** In `RuleScriptTest`, `acknowledgedOrderReturnsAfterItsAccountCameUnderOtherPermissions` and
`acknowledgedRenameAndMoveReturnAfterTheirAccountCameUnderOtherPermissions` fail without the fix. `boundHoldsForAResentAdditionAfterALaterMove` fails with the
failed attempt. `acknowledgedOrderReturnsIfOnlyASupersededMoveHadPermittedIt` and `acknowledgedOrderReturnsAfterItsAccountCameUnderABound` are expected to fail.

A second model's testing ran 22 histories of moves and renames on real processes, each with both SDKs (`allow_cases.py`). Pending work stayed denied, and 18 returned whole.
The other three showed [another bug](later-relocation-denies-relocation.md).
