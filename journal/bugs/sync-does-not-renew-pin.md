# A complete sync did not keep the history of its watermark

Script: `history/sync_does_not_renew_pin`. Found by a model's check of recorded histories.

**How it showed.** A device synced once, shortly before its pin's 90 days ended, and took an order for an account that was then
reassigned. The order was `invalid` with `HISTORY_PRUNED`.

**Cause.** A sync reports the previous watermark. If the pin already had that value, nothing changed, so the pin ended on its old date.

**Fix.** After a pin has ended, `DeviceRegistry` still keeps the lowest watermark that the store's last sync can have given it, for a pin's lifetime
after that sync. The time of the last sync was already recorded.

Renewing the pin at each sync was rejected: a device that never completes a download would stop all pruning for ever.

**Cost.** No further write. Such a store holds about a day more history than it needs.

**Test.** `RetentionScriptTest.keepsTheWatermarkOfASyncJustBeforeThePinEnds`.
