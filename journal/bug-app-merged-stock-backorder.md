# The rep app's retry put a line with merged stock on backorder

- **Found by:** a model's testing of the clients (`app_merged_stock_backorder`).
- **Symptom:** an order for a deleted account was sent again. Five units committed as a backorder, although the survivor of their stock node had 100.
- **Cause:** the app took each stock node that the replica lacked as deleted. The replica lacks a merged node too.
- **Fix:** the app replaces stock changes only after a verdict has named a deleted stock node. It replaces that one, and the later ones whose node has ended and whose product has no stock node now, as a new order would. That includes a merged node whose product was deleted or not repointed. The server judges all other lines. Replacing only the named line was not chosen, because it takes a retry for each line.
- **Cost:** an order takes a second retry if both its account and a stock node were deleted, or if a second deleted stock node has a replacement.
- **Test:** "a retry after a deleted … takes merged stock" in `app.test.ts`, whose three cases failed before the fix.
