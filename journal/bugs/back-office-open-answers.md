# Open wrong answers of reverts, bulk actions and erasures

Each has a test in `BackOfficeKnownIssuesTest` that is expected to fail. No fix has been built for them; the options below were rejected by reasoning.

## A revert knows no sum that the application keeps

- **Found by:** a model's reading of the plan.
- **Symptom:** the revert of a draft's line leaves the amount that a later commit has booked. That of an amendment credits the former account, if a text field names the account.
- **Why no rule can tell:** take "insert a child; later set a field of its parent and add to a counter". With the fields `status` and `balance`, it books a draft, and the revert must be spared. With `lastVisit` and `visitCount`, it follows a note, and the revert is right.
  The two histories differ only in names, which mean nothing to the server. The same holds for a text that names an account, and one that is a remark.
- **Options:** sparing both would refuse the revert of most work on an account that has had an order since. An exact fix needs sums that the rules declare, which is a new feature.

## A later page of a bulk dry run does not see the earlier pages

- **Found by:** a model's reading of the paging.
- **Symptom:** two orders for the last units are on two pages. The dry run lists both as `committed`, and the real run leaves the second. A confirmed run still does nothing that the dry run has not shown.
- **Options:** putting the related earlier entries in front of the page, as [a revert's dry run does](revert-dry-run-skips-rules.md), fails where it matters: a second page exists because the first has filled an evaluation, and all orders share the stock.
  Their net effect as one transaction would fit, but needs an evaluator that judges it by no rule, and a state in the API, the command and the console.

## Late work can copy any value from an erased source

- **Found by:** a model's reading of [the fix for queued orders](erased-source-invalidates-order.md).
- **Symptom:** until the horizon passes the erasure, `copyOf` accepts any value from work with an earlier base.
- **Why the server cannot compare:** whatever accepts the right price and refuses a wrong one also confirms a guess, so it keeps the erased value.
- **Options:** a signature that the device gets with each downloaded value avoids that, but existing replicas have none, and it adds to every download. Requiring the store's pin to cover the base narrows it, but a client chooses its pin, and the orders of a copied store would fail.
