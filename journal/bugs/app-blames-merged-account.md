# The rep app blamed a merged account for a removed stock record

- **Found by:** a model's testing of the clients, as a lead.
- **Symptom:** the card said that the account was closed, and asked for another one. It had been merged, and a deleted stock node had refused the order.
- **Cause:** any `NODE_ENDED` counted as the account's if the replica lacked the account.
- **Fix:** an order that failed on a stock change has passed the operations on its account, so the card names the stock record.
- **Cost:** none.
- **Test:** "an order of a merged account names the removed stock record as its cause" in `app.test.ts`.
