# One override could skip a range of terms

Found by a model's testing of the [second override](second-override-reuses-terms.md).

## How it showed

After one `force-rejoin` each, two real shards had terms near 1,155,000, and the third had 2,204,034. In the simulation, a second override
from a replica that had missed such a first one got the lower terms, and a returning node made the others quarantine its commits.

## Cause

The command overrides one node after the other. A node that had already heard the previous one's new term continued in the range above it.

## Fix

If the highest known term is within one of the term that the best log and the current minute give, the node adopts it. No answering log has an entry
in that range then, so the shard's recovery still runs.

## Cost

Two separate overrides within two minutes can share a range if no answering member has an entry of the first.

## Test

`RejoinTest.keepsTheEntriesOfASecondOverrideIfTheFirstWasStaggered` failed before the fix.
