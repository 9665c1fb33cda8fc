# The rep app's retry put a line with merged stock on backorder

- **Found by:** a model's testing of the clients (`app_merged_stock_backorder`).
- **Symptom:** an order for a deleted account was sent again. Five units committed as a backorder, although the survivor of their stock node had 100.
- **Cause:** the app took each stock node that the replica lacked as deleted. The replica lacks a merged node too.
- **Fix:** the app replaces only the stock change that a verdict names. The server judges all other lines.
- **Failed attempt:** to save retries, the first fix also replaced later lines whose node had ended and whose product had no stock node. That still made a backorder of a merged node whose product was not repointed.
- **Cost:** an order takes one retry for each deleted stock node, and one for a deleted account.
- **Test:** "a retry after a deleted … takes merged stock" in `app.test.ts`. Three cases failed before the first fix, and the fourth before the second. The test of two deleted stock nodes now sends the order twice.
