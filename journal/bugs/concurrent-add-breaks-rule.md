# An addition broke a rule beside an exempt token's addition

Script: `concurrent_add_breaks_rule`. Found by a model's testing of the core.

**How it showed.** The office's `add` took a counter past a rule's `max`. A rep's concurrent `add` got a higher timestamp, and committed a result
above that bound. A fractional `add` did the same to `type: integer`.

**Cause.** The rule judged the value read under the shared escrow lock, which knew only the operations' own bounds.

**Fix.** The escrow also carries a `CounterConstraint`, and is shared only if no subset of the additions takes a conforming value out of it. The
constraint comes from all the token's rules for that field name, because the first round does not know the path. It has only the bound that the addition moves
away from, so orders share as before, on ample and on sold-out stock.

**Rejected by reasoning.** Adding the exact rule's bounds during the evaluation: each order would take a second round.

**Cost.** Additions in opposite directions take turns beyond such a bound, as do an integral and a fractional one under `type: integer`, even if
the rule is for another path. A prepared lock has four more fields behind a flag in its mode, so earlier records stay readable. Speed was not measured.

**Test.** `ConcurrentSaleScriptTest.ruleJudgesTheResultAfterAConcurrentExemptAddition`, and `EscrowTest.orderSharesUnlessTheOtherHolderCanBreakItsRule`.
