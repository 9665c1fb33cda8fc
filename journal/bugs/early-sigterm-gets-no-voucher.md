# SIGTERM during the start skipped the clean stop

- **Found by:** a model, testing upgrades and rejoins. Script `upgrade/early_sigterm_gets_no_voucher`.
- **How it showed:** while another node was down, a node got SIGTERM before it listened, and rebooted. Its shards had no leader until the other node returned.
- **Cause:** the shutdown hook was added after the start, which waits for the warm-up while the replicas already vote.
- **Fix:** the hook is added first. It ends the wait for the warm-up, waits for the start, and then stops the node.
- **Cost:** SIGTERM during the opening of the storage takes effect only after it.
- **Test:** `ProcessEnvironmentTest.stopsCleanlyAfterSigtermDuringTheStart`.
