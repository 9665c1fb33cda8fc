# An interrupted token supplier ended live sync

Found by a model's review of the Java SDK.

**How it showed.** A token supplier threw `InterruptedException` once, or set the interrupt flag and threw. No later order was uploaded.
In the first case the failure listener heard nothing.

**Cause.** `LiveSync` took each interrupt for its own `close()`. In its sync thread, `Device.sync` restored the flag, so each further sync
returned at once.

**Fix.** Only `close()` ends the threads. An interrupt is cleared, reported and retried like any other failure. No cost is known.

**Test.** `TokenSupplierTest.liveSyncOutlastsAnInterruptedSupplier`, of which all 3 cases fail without the fix.
