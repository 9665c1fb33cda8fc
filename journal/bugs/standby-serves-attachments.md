# A standby served attachments to revoked tokens

Found by a model, testing privacy, with the script `privacy/standby_serves_attachments`.

**How it showed.** A revoked support user downloaded a contract from the standby, which shares the store but has no revocations until its promotion. A replaced cluster had the same fault.

**Cause.** A token that may read everything reached the store without any call to a shard, and only the shards refuse to serve.

**Fix.** Each download and each access to the objects first needs the answer of a shard.

**Left.** A replaced cluster still lets its administrators copy the objects, because its backup needs them.

**Cost.** One call to any shard for each request.

**Test.** `ArchiveGateTest.servesNoAttachmentFromAStandbyButBacksUpAReplacedCluster`.
