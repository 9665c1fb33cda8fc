# An update kept deleting after one of its transactions had failed

Found by a model's review of [the bound on guards in flight](import-guards-exhaust-heap.md), which caused it.

**How it showed.** The first transaction of `--delete-missing` failed, and the importer then began to upload the next. Each worker that waited
sent one, in turn, and each with a timeout of its own.

**Cause.** A worker checked for a failure before it waited for its permits.

**Fix.** It checks after the wait, and a failed worker records its failure before it releases its permits. No cost is known.

**Since then.** The guards [are gone](import-deletes-merge-survivor.md), and with them the wait and its test.
