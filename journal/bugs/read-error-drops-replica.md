# A temporary read error dropped an intact replica

Found by a model's test of [the fix for read outages](java-read-outage-destroys-orders.md).

**How it showed.** Reads of the replica failed during one open. An offline device then had no data until its next sync.

**Cause.** Both SDKs erased a replica that they could not read.

**Fix.** The device runs without the replica, and its files stay until a whole download replaces them. A revocation and `resetCache`
still erase them. A later open that can read them uses them. In Java the replica's file can have the newest copy of the metadata,
so a store that opens without it raises its revision by 2^32. Otherwise that copy would later replace the state of newer saves.

**Cost.** The next sync still downloads the whole scope, in Java only if the device has written meanwhile. In TypeScript, if that download
does not fit beside the unreadable one, it fails once and frees both.

**Test.** The two tests of `FailingDiskTest` that begin with `keeps`, and "keeps a replica whose read fails during one open" in
`store-recovery.test.ts`. `StoreAccessTest.revokedDeviceErasesAnUnreadableReplica` covers the revocation.

A second model's testing failed the replica's reads on real processes. In both SDKs the files stayed, and a revocation and `resetCache` erased them.
