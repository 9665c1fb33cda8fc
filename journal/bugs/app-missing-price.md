# The rep app sold a product without a price for $0.00

- **Found by:** a model's testing of the clients, as a lead from reading.
- **Symptom:** a product without the field `price` could be ordered, at a price of 0.
- **Cause:** `readAmount` reads an absent field as zero, which is right only for a counter.
- **Fix:** a price is read without a default. The form shows "unknown", and saves no order with that product, as for a price of another type.
- **Cost:** a free product needs `price: 0`.
- **Test:** "a product without a price cannot be ordered" in `app.test.ts`, which failed before the fix.
