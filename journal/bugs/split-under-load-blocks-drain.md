# An overloaded shard never split

`history/split_under_load_blocks_drain`. Found by a model's testing of the history area.

## How it showed

With over 500 ms of uploads queued, a split was postponed 11 times in 60 s. A drain waited for it.

## Cause

Each try waited a fixed 500 ms for the requests in progress.

## Fix

The timeout doubles after each postponement, up to 16 s. The pause between tries is at least four times as
long.

## Cost

While locks stay in doubt, a shard with a pending split holds requests back for up to 16 s in each 80 s. Speed
was not measured.

## Test

`ScalingScriptTest.splitsAShardWhoseUploadsAlwaysTakeLong`, with log writes of 250 ms.
