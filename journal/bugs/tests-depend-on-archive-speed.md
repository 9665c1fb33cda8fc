# Tests depend on the archive's speed

**Found by** CI, once: `AttachmentRestoreTest.copiesToAnotherStoreWithTheSameLocation` got the warning that the archive did not hold a change yet.

**Cause.** A reply waits 5 s for the archive, and then says `"archived": false`, as documented. Every test that expects a command without a warning, or `"archived": true`, was thus a timed test.
The failed one is the likeliest, because its write needs the first requests of a new node to a new S3 server. We logged the waits in one run of the process tests beside other work, at a load near 100.
Tests without an archive fault waited up to 4.3 s, often in several clusters in the same second.

**Options.**

| Option | Judgment |
|---|---|
| `cluster start` waits for the first round | Covers only the first write. The long waits came at any age of a node |
| The tests accept the warning, and then wait for the archive | A command that always warned would pass |
| **The tests' nodes wait 20 s** | Chosen. No assertion changes. It stays below the clients' 30 s |

`run-tests` also starts the process tests only after the simulation, and runs the Java linters beside both. A low priority had not protected the nodes, because the host withholds CPU time from the whole virtual machine.

**Cost.** None for the product. A test of an outage takes 15 s longer for each reply that times out. `ArchiveGateScriptTest` runs with the 5 s, in virtual time.
