# An order committed twice after a restore had reopened its placeholder

- **Found by:** a second model's testing (`restore_reopens_placeholder`) of [the fix that caused it](dismissed-placeholder-loses-order.md). No release has it.
- **Symptom:** the office dismissed a placeholder, the order returned under its derived ID, and the rep retried it. After a restore, the device showed the order as a refusal again,
  and that retry committed too. Both SDKs did so. A dismissal by the rep was safe, because the device resends it.
- **Cause:** the return set the entry of `lost_nonces` to 0. The restore lost the dismissal, so the placeholder was unresolved again, and the device filled it under the former ID.
- **Fix:** the return stores the derived nonce there, and the recovery skips a transaction whose derived nonce is stored. No attempt failed.
- **Cost:** the reopened placeholder stays empty until a person dismisses it again. The field belongs to the unreleased store format 3.
- **Test:** `RestorePlaceholderTest`, and "recovers an order once if a restore loses the dismissal of its placeholder" in `log-recovery.test.ts`. Both failed without the fix.

Another model's testing reran the script, whose 8 cases passed, and ran 16 more through two restores with both SDKs (`restore_variants`): late recoveries and retries, repeated dismissals,
the office's retry, `resetCache` and copied stores. In 14, each order committed once. In the other two, [an older copy of the store repeated one](copied-placeholder-repeats-order.md).
