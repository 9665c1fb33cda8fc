# A dependent pinned a node that the retry had left out

`clients/dependent_pins_missing_node`, found by a model's testing of the clients area.

## How it showed

A retry left out a price agreement, and committed the order that pins it.

## Cause

A pin fails only behind a failed pending predecessor, which omitted work is not.

## Fix

`Replayer` tracks the nodes of skipped inserts and omitted dependents. A later dependent that names one is a conflict. A person who retried that order
by its own ID could still commit it, so the commit now fails any retry that pins a node which has never existed. A resend keeps the pins of its first commit.
A check in the SDKs alone was rejected: a view cannot tell a skipped insert from a node that it does not carry.

## Cost

A retry reads the header of each node that it pins, and can no longer pin an ID that has never existed. Speed was not measured.

## Test

The vector "a retry leaves out a dependent that pins the node of an omitted one" of `conformance/repair.json`,
`InboxRetryTest.commitsNoRetryThatPinsANodeOfUnresolvedWork` and `RetryRedirectTest.retryOfADependentFailsOnAPinOfASkippedInsert`.
