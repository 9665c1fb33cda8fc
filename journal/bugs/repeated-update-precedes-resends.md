# A repeated update preceded the resends of earlier work

Script: `repeated_update_precedes_resends`. Found by a model's testing of the operator's tools.

**How it showed.** The manual said to repeat a lost update before the devices returned. Its stock already included an order, whose resend debited it again.
`--delete-missing` also deleted a customer whose only order had not been resent.

**Cause.** A repeated update has no position among the resends.

**Fix.** A store's record has the last epoch in which it has uploaded all its work, and a read can ask whether any store is still awaited. An update that changes or deletes
anything then stops before it writes. `--before-resends` states that it had preceded the lost work. Always waiting was rejected on paper: the old file would overwrite the later work.

That alone failed the rerun, whose only store was newer than the backup. If a restored cluster knows no store, it now awaits the first one.

**Open.** If lost work came before and after the update, neither order is right. Its timestamp was lost with it, and no device or backup has that. The manual says to use a current file then.

**A store that is newer than the backup** was still not awaited once every known store had synced, because the cluster has no record of it. No evidence can rule such a store out,
so the update is now refused for the whole resend period, until the operator passes `--after-resends EPOCH`. That replaced the rule about the first store. The option takes the epoch because
a plain flag would stay in a nightly script and disable the check at the next restore. Making a resent `add` wait behind a later `set` was rejected on paper: the orders of
every late device would go to the inbox after each stock update. `RepeatedImportTest.waitsForAStoreThatIsNewerThanTheBackup` fails without the change.

**Cost.** After a restore or a forced rejoin, one absent device stops updates for up to 30 days, until it is retired or the option is passed. The store's record, and the
request and reply of a read, have one more field each, in unreleased formats.

**Test.** `RepeatedImportTest.updatesNoExistingNodeUntilTheDevicesHaveResent`. `keepsAnEditThatFollowedTheLostUpdate` is expected to fail.

A second model's testing reran the script, and tried a writer's token and the Java SDK of 0.2.0. It found that [a restore by 0.2.0 stopped updates](old-restore-blocks-update.md).
