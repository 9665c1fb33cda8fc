# A page that failed during one open lost its orders

Found by a model's test of [the fix for bad sectors](bad-sector-blocks-store.md).

**How it showed.** One page of the outbox failed each read throughout one open, and worked afterwards. In both SDKs its
orders stayed placeholders without operations. A file with many such pages never opened, so that they could not cost orders.

**Cause.** During that open, the page looks like a bad sector. The repair kept the original pages, but nothing read them again,
and TypeScript deleted them with the replica.

**Fix.** While a placeholder is unresolved, the first complete sync after each open reads those pages. A transaction whose ID a
placeholder has gives that one its operations. Any other is appended under its own ID, with its operations and `omission: DAMAGED`.
The server repeats its verdict if it has one, and otherwise makes it invalid. A person retries it, and its nodes keep their IDs.

A repair therefore destroys no order, so the limit on unreadable pages only delays it: two pages always pass, and more pass once
the file `read-outage` is ten minutes old.

**Rejected by reading.**

- Putting the original back as pending. The rep can have entered the order again. The server would also take it for a part of the
  view of later saves, so a delete made meanwhile could end the order unseen.
- Replacing by sequence number. If the end of LevelDB's log fails, the state goes back too, and new saves take those numbers.
- Appending when the store opens. The server can know the transaction at its former position, and would skip the pending entries
  between for its successors.

**Limits.** A dismissed placeholder needed [another fix](dismissed-placeholder-loses-order.md).
Placeholders with drawn IDs stay beside the recovered orders. The office sees the operations of the appended ones only.

**Cost.** One more read of `device.sqlite`, or of each replaced file, for each open with an unresolved placeholder. Replaced files
keep their space. No format changes. No time was measured.

**Check on real processes.** A preloaded library failed the reads of one or two adjacent pages with `EIO`, during one open with a save and a sync.
The stores had up to 24 orders, of which about half had committed. In all 22 runs on `device.sqlite` and all 20 on LevelDB's files, each order
had committed exactly once after the retries. That included stores that had lost every entry.

**Test.** "recovers the orders of pages that fail during one open", "opens once most pages of a log have failed for over ten minutes" and
"opens with the writes of the log if a small table has two bad sectors" in `log-recovery.test.ts`;
`DamagedStoreTest.recoversTheOrdersOfAPageThatFailsDuringOneOpen`; `FailingDiskTest.opensOnceManyPagesHaveFailedForOverTenMinutes`.
The first replaces an expected failure that required the raw record under its former key, where the placeholder is. It requires
each order on the server once.

**A second model's testing** failed ranges of pages in both SDKs, with two subjects, `resetCache` and lost replies. It found orders that
[changed their subject](damaged-store-changes-subject.md) or [committed twice](recovered-order-commits-twice.md), and
[a store that did not open](lost-outbox-end-blocks-store.md). Its review found [a gap in the erasure](replaced-file-survives-erasure.md).
