# The office's dismissal of an empty placeholder ended a recovered order

- **Found by:** a model's testing of the stores (`dismissal_fuzz`, mode `filled`), in both SDKs. No release has it.
- **Symptom:** a device filled a placeholder with its recovered order. The office still saw it as empty and dismissed it, and the order never committed.
- **Cause:** only the dismissal of a placeholder that was empty on the device was [recorded](dismissed-placeholder-loses-order.md).
- **Fix:** `filled_sequences` lists the placeholders whose operations only the device has. If another party dismisses one, the same write empties it and records its nonce,
  so the order returns under its derived ID after the next open. It is emptied because a restore that loses the dismissal would otherwise reopen a second copy.
  The device's own retry or dismissal, or a resend, removes it from the list.
- **Failed attempt:** returning the order although the device has an unsent retry of it. That retry keeps the operations, and is a refusal again after a restore. The order then committed twice.
- **Still open:** that case, in which the retry is refused as already resolved, and a dismissal that reaches the device with or after a resend, which can have given the server the operations.
  "keeps a recovered order if the office dismisses before its retry is uploaded" and "keeps a recovered order if a restore follows the office's dismissal" are expected to fail.
- **Cost:** one field in the unreleased store format 3. The page must be readable once more.
- **Test:** "keeps a recovered order if the office dismisses its empty placeholder", which was expected to fail, and "recovers an order once if a restore loses the dismissal of its %s placeholder"
  in `log-recovery.test.ts`, and `RestorePlaceholderTest`. The script passed 12 of 12 cases, half of them with a copied store.

A second model's testing ran sequences of syncs, dismissals, retries, cache resets and unreadable pages around a restore (`filled_fuzz`), on real processes: 17 in both SDKs, and 90 random ones in TypeScript.
No single store committed an order twice. Of these 124 cases, 14 lost the order, all in the two open ways. The second way includes a dismissal that is in the backup.
Further cases showed that the fix causes [a double commit with a copied store](copied-filled-placeholder-repeats-order.md).
