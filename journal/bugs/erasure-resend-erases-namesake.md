# The resend of an interrupted erasure failed, or erased a namesake

- **Found by:** a model, testing the area back office, with `erasure_resend_after_crash`.
- **Symptom:** the serving node died after the erasure's delete had committed. The resend got `NOT_FOUND`, or erased another customer who had the path by then. The first customer's history stayed.
- **Cause:** only the registration, which follows the delete, bound the idempotency key to a node.
- **Fix:** the delete's ID derives from the key (`ErasureRemoval`). A resend that finds this commit takes the node, the fields and the timestamp from it, and registers the erasure.
- **Rejected by reasoning:** an intent on the root's shard, which its leader completes. It needs no resend, but the search for members uses the office's secret and threads, and an intent whose delete a rule refuses needs its own end.
- **Cost:** one more read for each erasure. Not measured. Without a resend, the delete stays without an erasure, and the node must be erased by its ID.
- **Test:** `ErasureFailureScriptTest.resendAfterACrashErasesTheRemovedNodeAndNotItsNamesake`.
