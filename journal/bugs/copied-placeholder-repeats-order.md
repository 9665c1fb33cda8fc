# An older copy of a store repeats a recovered order after a restore

- **Found by:** a model's testing (`restore_variants`) of [the fix for a single store](reopened-placeholder-repeats-order.md). It is open.
- **Symptom:** a page was unreadable, the store was copied, and the office dismissed the order's placeholder. The order returned under its derived ID, and the rep retried it.
  A restore lost the dismissal. The copy then showed the order as a refusal, and that retry committed too. Both SDKs did so.
  A copy made after the device had received the dismissal is safe, and so is an older copy without the restore.
- **Cause:** only a store's `lost_nonces` links the two IDs. The copy never received the dismissal, so it fills the reopened placeholder under the former ID.
- **Fix:** none was tried. The copy would have to ask the server for the derived ID, and the server would have to link the two IDs if the copy syncs first.
- **Test:** `CopiedPlaceholderTest.copyDoesNotRepeatRecoveredOrdersAfterARestore` is expected to fail. The other test there omits the restore.
