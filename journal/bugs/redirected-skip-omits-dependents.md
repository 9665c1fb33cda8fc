# A retry left out the orders of a redirected duplicate

`retries/redirected_skip_omits_dependents`, found by a model's testing of the retries area.

## How it showed

A new account was refused because its name was taken. The retry skipped the insert and redirected its ID to the existing account.
It left out every order of that account, which 0.2.0 committed.

## Cause

The [check for nodes of omitted work](dependent-pins-missing-node.md) looked at a dependent's nodes before their redirects.

## Fix

Both SDKs and the inbox check the redirected nodes.

## Cost

None known; speed was not measured.

## Test

The vector "the dependents of a skipped insert follow its redirect" of `conformance/repair.json`.
