# The resent backorder of an earlier SDK became a sale

- **Found by:** a model's review (N1), and reproduced by a model testing the archive. Script `archive/n1_old_sdk_backorder_becomes_sale`.
- **How it showed:** after a restore, an acknowledged backorder took the stock, and another rep's confirmed sale became a backorder. The inbox was empty.
- **Cause:** an SDK before 0.4.0 sends no claim, and the server took that for a commit without fallbacks.
- **Fix:** a receipt that lists fallbacks claims them, but only a node of 0.3.0 issued one. With any other receipt, and with protocol version 1, the claim says that the fallbacks are unknown.
  An operation with `otherwise` that passes its bounds then waits for consent. One that fails them runs its fallback, and the verdict reports that.
- **Rejected, without a build:** issuing receipts again. It would add a field to every verdict for the sake of one SDK, and cover neither the commits of 0.4.0 nor the SDKs before 0.3.0.
- **Cost:** after a restore, each lost order of such an SDK that has an `otherwise` and would be a sale waits for a person. Before 0.3.0, its pending orders do too, because their uploads look the same.
  A store that is opened with a later SDK before it syncs has its verdicts, and sends claims.
- **Limit:** consent evaluates the bounds. It gives the original backorder once the other sales have returned, but not after a restock. Then a person skips the operation and sets the field.
- **Test:** `UnknownFallbackScriptTest`.
