# An import that `force-rejoin` has partly lost cannot be repeated

Script: `import_after_rejoin`. Found by a model's testing of the [derived import IDs](bug-repeated-import-changes-ids.md). Open.

**How it shows.** Two of four shards lose an import with the placement `spread`. Each rerun exits with 1, with "node ID … is already in use"
or `NAME_TAKEN`. After a delete of `--into`, the import succeeds. No run exited with 0 while a row was missing.

**Cause.** The rerun sends the same transactions, whose verdicts are lost while some of their nodes or names survive. With random IDs, that
needed a surviving `--into`. With derived IDs, it also happens if `--into` is lost.

**Possible fix.** The importer would have to complete a partly lost transaction, as a device's resend does for fields. Not attempted.

**Test.** `ImportAfterForceRejoinTest`, which is expected to fail. It uses eight paths as `--into`, because the rerun succeeds for some paths.
