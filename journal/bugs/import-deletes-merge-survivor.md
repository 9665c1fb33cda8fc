# An update deleted the survivor of a concurrent merge

Found by a model's testing of the importer.

**How it showed.** `--delete-missing` deleted an unlisted node into which a listed one was merged during the upload.

**Cause.** A merge writes nothing to its survivor, so the guard of the delete held.

**First fix.** Each transaction that deleted had an `expect` on each listed node. A transaction has a bounded size, so only 100,000 nodes got one, and
those [exhausted a heap](import-guards-exhaust-heap.md). An `expectChildren` for each parent was rejected on paper: every concurrent insert would fail it, and parents are unbounded too.

**Fix.** A merge leaves a record at its survivor, in the index of references, which no device sees and which a forced rejoin does not count as an effect. The importer's deletes have
the new flag `rejects_merge_survivors`, and are refused if such a record is above their base. Other deletes keep their contract. The guards are gone.

**Cost.** A merge writes to its survivor's partition, which it only locked before. `Delete` has one more field, in the unreleased sync protocol 2. Speed was not measured.

**Test.** The `keepsTheSurvivor` tests of `ImportKnownIssuesTest`.

A second model's testing merged nodes during an update, retried the refused delete, and edited and deleted survivors from the Java SDKs of two releases.
The record refused no device's work, and was in no feed, history or replica.
