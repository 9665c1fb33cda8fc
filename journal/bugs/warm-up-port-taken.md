# The warm-up failed if another socket took one of its ports

- **Found by:** a run of all tests on a busy machine, in which `WarmUpTest` failed with "Address already in use".
- **Cause:** the scratch cluster selects six ephemeral ports and releases them before its nodes listen. A real node would have started without a warm-up.
- **Fix:** it starts again on new ports, up to five times in all.
- **Cost:** none without a collision.
- **Test:** `ScratchClusterTest`, whose two cases fail with one attempt.
- **A second model's testing** started a real node with a warm-up of 20 s, which was ready afterwards and left no files. It caused no collision.
