# `cluster stop` reported success for running nodes

`import/stop_deployed_cluster`. Found by a model's testing of the import area.

## How it showed

It printed "All nodes are stopped." for nodes that ran under `nomadtree server`.

## Cause

It skipped the nodes without a recorded process.

## Fix

It asks the nodes afterwards, and fails if one answers.

## Cost

One round of status requests.

## Test

`MembershipCommandsTest.reportsANodeThatItCannotStop`.
