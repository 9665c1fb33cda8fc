# The checker missed a successor on a survivor that lacked the name

- **Found by:** seed 300006456 of `ConflictScenario`. It also fails before this release's changes to recovered work.
- **Symptom:** the server let a retry wait with `SUCCESSOR_CONFLICT`, and the checker expected `NODE_ENDED`. Both expected it to wait, so no data was wrong.
- **Cause:** a gap of the checker. By clause 3, an operation conflicts with a successor that has reopened a node which it is forwarded through. The checker knew such a node only if the lookup below it had found a child.
- **Fix:** it collects each node below which it looks up a name.
- **Test:** `ForgedNameLookupTest.lookupWithoutAHolderCanNameTheDeleteOfItsSurvivor`, which failed before. The seed passes.
