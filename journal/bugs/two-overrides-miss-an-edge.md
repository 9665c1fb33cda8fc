# Two overridden shards left a moved node with no edge or two

`two_overrides_miss_edge`. Suspected in a model's reading of the [repair of edges](force-rejoin-breaks-edges.md), and reproduced by a model's testing of it.

## How it showed

One shard had lost the header of a move, and another one of its edges. After both were overridden, one account was in no listing,
and another was under both territories.

## Cause

An edge follows the header, and the edge's shard could scan before the header's shard had written that again.

## Fix

After its first scan, a shard waits until every recovering shard has finished its own. It then removes outdated edges again, and adds the new ones.
The first scan waits for no other, so two shards cannot wait for each other.

## Cost

A third scan after an override. Speed was not measured.

## Test

`ForcedRejoinScriptTest.completesMovesOfWhichTwoShardsHaveLostAPart` failed in one of its four cases before the fix. With simultaneous
overrides it had passed, so it overrides one shard after the other.
