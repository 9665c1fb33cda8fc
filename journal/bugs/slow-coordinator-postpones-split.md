# An overloaded shard postponed its split again and again

- **Found by:** a model, testing warehouses under load with two nodes on a busy machine.
- **How it showed:** the log said that a commit waited for an unavailable shard, although all nodes ran. One split took 35 s, and two did not end within 100 s.
- **Cause:** the split took each lock whose coordinator had not answered for 1 s as a sign of an outage. It then gave up at once, without doubling the time that it holds requests, which exists for overload.
- **Fix:** only a failed call to the coordinator is such a sign.
- **Cost:** in the first 2.5 s of an outage, before a call has failed, a split can hold requests once until its timeout. Not measured.
- **Failed attempt:** a test with three devices passed without the fix, because one of the tries began while no lock was old. It now has eight.
- **Test:** `OutageScriptTest.splitsAShardWhoseCoordinatorsAreOnlySlow`. The run on real processes was not repeated.
