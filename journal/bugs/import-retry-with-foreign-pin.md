# An import with a pin of a missing node could not resume

- **Found by:** a model's testing of the operator's tools (`import_retry_with_foreign_pin`).
- **Symptom:** an export pinned a node that the importing cluster lacked. After one transaction had failed for another reason, each rerun was `NODE_MISSING`.
- **Cause:** a regression of [the check of a retry's pins](dependent-pins-missing-node.md).
- **Fix:** `is_copy`, which keeps a copied live reference as it is, now also exempts a pinned one from that check. The importer sets it on exported pins in its retries.
- **Rejected:** failing only pins whose ID has the nonce of a failed transaction. The ID of an ensured node has none, so a retry could again pin one that it had left out.
- **Cost:** none on the sync's path.
- **Test:** `ForeignPinTest`, which failed before the fix.
