# The Java SDK's third retry left out a dependent

`stores/third_retry_omits_dependents`, found by a model's testing of the stores area.

## How it showed

A dependent had failed with the second attempt of an order. The fourth attempt committed without it.

## Cause

As in [the inbox](retry-omits-dependents.md).

## Fix

The same.

## Cost

The same.

## Test

The two vectors of `conformance/repair.json` that begin with "a retry replays".
