# A support token committed through a sync

- **Found by:** a model, testing the area privacy, with the script `support_role_writes_through_sync`.
- **Symptom:** a device with a support token committed a guard with the label `order`, and stored an attachment in the archive.
- **Cause:** only `/v1/transact` rejected the role.
- **Fix:** `SupportRole` checks each request as it arrives. It lists the routes that read, and rejects all others, and a sync with transactions.
- **Cost:** a device whose token has only this role keeps its outbox, and does not download, until it has a token that may write.
- **Test:** `OrderLookupTest.supportRoleDownloadsButUploadsNothing`.
