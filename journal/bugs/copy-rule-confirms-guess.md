# A `copyOf` rule confirms a guessed value

Found by a model's review, and reproduced in the simulation.

## How it shows

A token with only a write grant on `/west` inserts lines that pin a product under `/prices`, whose price is 7. The line with 6 is `RULE_VIOLATED`, and
that with 7 commits. It needs the product's ID and a transaction for each guess, and tests only equality, of the field and path that the rule names.

## Cause

`RuleChecker.matchesSource` reads the source without an access check.

## Why it is open

No fix was coded. The two verdicts are equal only if every copy of an unreadable source fails. With the token's current grants, that would fail
a day of orders that was saved before a grant on the price list was withdrawn. A fix must judge the source's path at the pinned
timestamp by the grants of the device's pin, also for retries and resends.

## Test

`RuleScriptTest.copyRuleConfirmsNoGuessOfAPriceOutsideTheGrants` is expected to fail.

## Fix in 0.4.0

Before it compares, the rule requires a read grant on the source's path at the compared timestamp, from the token or from the grants that the pin recorded for the base.
The present path would need locks on the price list's ancestors for each order. `CopyRuleGrantScriptTest` replaces the test above. Its cost was not measured.
