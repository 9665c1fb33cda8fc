# A split held a healthy shard's uploads during another shard's outage

- **Found by:** a model's review of the waits, by reading.
- **How it showed:** a split waits until its shard has no prepared attempt and no unfinished decision. With one of those waiting for a dead shard, it held all uploads for 0.5 s, then for 1 s, and in the end for 16 s of each 80 s.
- **Fix:** the drain ends as soon as an attempt is in doubt or a finish has failed, and its timeout does not grow. The split follows the outage. No cost is known.
- **Test:** `OutageScriptTest.holdsNoUploadForASplitThatCannotDrain`.
