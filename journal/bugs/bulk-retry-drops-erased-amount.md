# A bulk retry committed an order without its erased amount

- **Found by:** a model, testing the area back office, with `bulk_retry_drops_erased_amount`.
- **Symptom:** an order's `add` had been erased. A bulk retry committed the rest with `skipped: []`, so the account's revenue lacked the order.
- **Cause:** a bulk action leaves conflicts to the evaluator. The replay leaves out an erased operation and only lists it, so the evaluator never saw it.
- **Fix:** a bulk retry or skip leaves such an entry, and names the operation.
- **Cost:** these entries need a retry by their ID.
- **Test:** `ErasureRetryScriptTest.bulkActionLeavesAnOrderWhoseAmountIsErased`.
