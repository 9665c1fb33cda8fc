# Two wrong answers of `split`

`tools/split_reports_other_shard`, K50. Found by a model's testing of the tools area.

## How it showed

A split of shard 1 at the first key of founding shard 2 succeeded without effect. A split of shard 6 got
"shard_id=6 must be from 1 to 7".

## Cause

Any later shard with that first key passed for the result of an earlier copy of the request. A shard that is
still being split off has no range, and so passed for an unknown one.

## Fix

The map records which shard each was split from. A shard without a range yet gets `UNAVAILABLE` with that
reason.

## Cost

`ClusterShard` has a new field.

## Test

`ScalingScriptTest.saysWhyAShardCannotSplit`.
