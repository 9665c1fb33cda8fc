# The console showed log index 0 for a silent shard

- **Found by:** a model's browser test of the console during a drain.
- **Symptom:** a shard whose replicas did not answer had the log index 0, as if it were empty.
- **Cause:** the index is the maximum over the replicas that answered.
- **Fix:** the cell is empty if none did, as its neighbors are. No cost is known.
- **Test:** "follows the moves of a drain, and reads the tree after them" in `console.test.ts`, which failed before the fix.
- **A second model's testing** reran `console.test.ts` and `unsent-work.test.ts` in a browser, and found nothing.
- **A second case:** the [corrected test](console-drain-test-races.md) saw the index 0 of the empty replica that joins. The cell now needs the answer of a voter.
