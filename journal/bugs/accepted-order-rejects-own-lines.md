# The office had to accept each line of an order separately

`retries/accepted_order_rejects_own_lines`, found by a model's testing of the retries area.

## How it showed

A refused order's account moved out of the rep's grants. The office accepted the order, and each transaction that had added a line to it
was `NOT_AUTHORIZED`. 0.2.0 committed them.

## Cause

Dependents have [their author's grants](retry-commits-forbidden-dependent.md). The rule that a queue needs no grant on the nodes that it has created
applied only under a pin, and the inbox's upload has none.

## Fix

`Authorizer` applies that rule to the inbox's uploads too. A dependent that writes to the account itself still needs its own acceptance,
and so does one past the first 16 MiB.

## Cost

`transactions find --recorded-grants` lists these commits. Speed was not measured.

## Test

`InboxRetryTest.dependentsNeedNoGrantOnTheNodesOfAnAcceptedOrder`.
