# An order got the redirect of another order

`retries/sibling_inherits_redirect`, found by a model's testing of the retries area.

## How it showed

Two orders depended on a refused account. One was retried with a redirect to another account, and refused. The account's retry then
committed the second order under that other account. 0.2.0 did not.

## Cause

`RetryRedirects` passed the [stored redirects](dependent-loses-redirect.md) of each replayed dependent to all later ones.

## Fix

A dependent with a redirect that the named work does not share is left out. Its own retry passes that redirect to its own dependents.
Ignoring its redirects instead would have sent those dependents to the former node.

## Cost

Such a dependent takes a retry of its own. Speed was not measured.

## Test

The vector "a dependent's own redirect reaches its dependents, and not its siblings" of `conformance/repair.json`.
