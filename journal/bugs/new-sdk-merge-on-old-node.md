# An earlier node read a later SDK's operation as another one

Script: `backup/new_sdk_merge_on_old_node`. Found by a model's testing of backups and upgrades.

**How it showed.** A device with SDK 0.2.0 sent `mergeWithChildren` to nodes of 0.1.0. It committed as a plain
merge, and the account's three orders ended.

**Cause.** `with_children` was a new field of an existing message, the protocol version stayed 1, and nodes
discarded the protobuf fields that they did not know.

**Fix.** Two rules, so that forgetting one loses nothing.

- The SDKs send protocol version 2. Nodes of 0.1.0 and 0.2.0 accept only 1, so they fail the whole sync and the work
  stays pending. That covers every field that 0.3.0 adds. Nodes of 0.3.0 accept 1 and 2.
- An unknown field in an operation or in the transaction itself makes it `invalid` with `UNSUPPORTED_VERSION`.
  Metadata has no effect on the tree and may have any field. Both SDKs and the inbox refuse to retry such work.
  The TypeScript SDK lists it without operations, because an error there would hide the rest of the inbox.

Sending version 2 only with operations that need it was rejected: each new field would need a case in each SDK.

**Cost.** The nodes must be upgraded before any device. A custom client that adds its own fields to operations now
gets `invalid`. A transaction in a non-canonical encoding is parsed once more; that was not timed.

**Tests.** `TransactionReaderTest.reportsUnknownFieldsOutsideTheMetadata`, its fuzz test,
`StoredVerdictTest.failsAnOperationWithAnUnknownFieldAndKeepsItWhole`, `unknown-fields.test.ts`, and
`UploadFaultTest.unsupportedProtocolVersionGetsClearErrorAndLosesNothing`.
