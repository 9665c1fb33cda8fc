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
