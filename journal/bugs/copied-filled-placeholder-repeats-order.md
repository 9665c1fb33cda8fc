# A copy of a filled placeholder repeats its order after a restore

- **Found by:** a model's testing (`filled_fuzz`) of [the fix that causes it](dismissal-ends-recovered-order.md). It is open, and no release has it.
- **Symptom:** a device filled a placeholder with its recovered order, and its store was copied. The office dismissed the placeholder, and one store committed the order under its derived ID.
  A restore lost the dismissal. The other store's retry under the former ID then committed too. If that retry was already saved, a sync was enough. Both SDKs did so.
  Without the restore, or with the TypeScript SDK before that fix, the order committed once.
- **Cause:** as for [an empty placeholder](copied-placeholder-repeats-order.md), only the store that received the dismissal links the two IDs. The fix gives a filled placeholder a second ID too.
- **Fix:** none was tried. The earlier fix stays, because the loss that it prevents needs neither a copy nor a restore.
- **Test:** "does not repeat a retry after a restore if a copy has recovered its order" in `log-recovery.test.ts` is expected to fail. The total is 2.
