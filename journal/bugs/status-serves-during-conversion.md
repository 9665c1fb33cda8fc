# A shard that converted its data reported that it served

- **Found by:** a model, testing upgrades. Script `upgrade/status_serves_during_conversion`.
- **How it showed:** `cluster status` exited with 0, and `/ready` was 200, while reads got 503.
- **Cause:** the leader refused requests during the conversion, and its status did not ask the same condition.
- **Fix:** both use `LayoutMigration.isNeeded`. The log also has the conversion's end.
- **Cost:** `cluster start` waits for the conversion.
- **Test:** `MigrationScriptTest.shardDoesNotReportThatItServesDuringItsConversion`.
