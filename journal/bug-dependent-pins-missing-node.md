# A dependent pinned a node that the retry had left out

`clients/dependent_pins_missing_node`, found by a model's testing of the clients area.

## How it showed

A retry left out a price agreement, and committed the order that pins it.

## Cause

A pin fails only behind a failed pending predecessor, which omitted work is not.

## Fix

`Replayer` tracks the nodes of skipped inserts and omitted dependents. A later dependent that names one is a conflict. A person who retries that order
by its own ID can still commit it.

## Cost

None known; speed was not measured.

## Test

The vector "a retry leaves out a dependent that pins the node of an omitted one" of `conformance/repair.json`.
