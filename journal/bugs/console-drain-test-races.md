# The console's test of a drain depended on a command's start time

Found by CI on an overloaded machine.

**How it showed.** "follows the moves of a drain, and reads the tree after them" never saw the badge "1 joins".

**Cause.** The test paused a node, and then started `cluster drain`. A shard whose majority has been silent for 3 s gets no move, and the command's JVM took longer than that.

**Fix.** The test sends the same request over HTTP. Its assertions are unchanged. With a delay of 4 s before that request, it fails as in CI.
