# An order did not return after its placeholder was dismissed

- **Found by:** the model that wrote [the recovery of pages](unreadable-page-loses-orders.md).
- **Symptom:** a page with an unsent order failed, the rep or the office dismissed its empty placeholder, and the page recovered. The order never returned, in either SDK.
- **Cause:** the pages were read only while a placeholder was unresolved. The server had also resolved the order's ID, so no retry of it could commit.
- **Fix:** the state records each dismissed empty placeholder in `lost_nonces`, which outlasts the expiry of its entry. If such a nonce is found, its transaction is appended as a
  refusal under another nonce, which is derived from the first so that copies of the store agree. The IDs of its inserted and ensured nodes are mapped in it, and in the transactions that are
  recovered with it. The same write replaces the recorded nonce, so that the order [returns once](reopened-placeholder-repeats-order.md). A placeholder that was retried, or that has the verdict of an uploaded order, is not recorded.
- **Limits:** other failed work that names the former nodes needs a person's redirect. The office still sees a placeholder as empty after the device has filled it.
- **Cost:** a store that has had such a loss reads `device.sqlite`, or its replaced files, once after each open, from then on. One field in the unreleased store format 3. No time was measured.
- **Test:** "recovers an order whose placeholder the rep has dismissed" in `log-recovery.test.ts`, which was expected to fail, the same for the office, and
  `DamagedStoreTest.recoversOrdersWhosePlaceholdersWereDismissed`.

A second model's testing ran 66 cases on real processes (`dismissal_fuzz`), with both SDKs, dismissals by the rep and the office, lost replies and copied stores.
In 60, each order committed once. The other six lost an order to the second limit above, which has [its own fix](dismissal-ends-recovered-order.md).
Another script showed [a double commit](reopened-placeholder-repeats-order.md).

## Replaced by one ID

The derived nonce caused four further bugs: a [reopened placeholder](reopened-placeholder-repeats-order.md), a [dismissal that ended a filled one](dismissal-ends-recovered-order.md), and two double
commits with [a copy](copied-placeholder-repeats-order.md) of [the store](copied-filled-placeholder-repeats-order.md). All had one cause: the order had two IDs, and the server allows one commit for each.

Now a recovered order keeps its ID, and two rules replace the derived nonces, the mapping of node IDs and `filled_sequences`:

- For the guard of a `resolve`, the server ignores the dismissal of a stored placeholder that has no operations.
- A device ignores the reported dismissal of a placeholder whose operations it has recovered. Its own dismissal, or any retry, resolves it.

| Option | Why not |
|---|---|
| An upload of the operations replaces the stored placeholder, and reopens its entry | It changes a stored transaction, which backups, the archive and the feed take as immutable |
| No dismissal of any `DAMAGED` placeholder stops a retry | An office that has seen the operations, entered them again and dismissed the entry would get the order twice |
| A flag in the stored resolution | The dismissals that release 0.3.0 has stored lack it |

What remains:

- If the office dismisses a placeholder whose operations it did see, the device still lists it. A retry is refused as already resolved, and that removes it.
- A store in which SDK 0.3.0 has appended the order under its derived nonce does not recover it again. A copy from before that can, and a person's retry then committed it a second time.
  We had written that the server cannot link the two IDs. That was wrong: the nonce was derived by an odd multiplier, which has an inverse. The retry of a `DAMAGED` placeholder now
  locks and reads both aliases, and is refused if either is resolved (`RecoveredAliasScriptTest`). The entry that remains in the inbox can still be dismissed.
  Going back to the derived nonce on the device would have brought back its four bugs.

Tests: `RestorePlaceholderTest`, which now includes the copy, and three cases of `log-recovery.test.ts` that were expected to fail.
