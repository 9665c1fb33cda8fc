# A damaged Java store gave its orders to the next subject

- **Found by:** a second model's testing of [the recovery of pages](unreadable-page-loses-orders.md) (`page_fuzz`).
- **Symptom:** one subject saved orders and called `resetCache`. Two adjacent pages of `device.sqlite` failed while another subject opened the store.
  The orders committed under that subject. A wider failure did the same without `resetCache`.
- **Cause:** those pages hold the state and the identity, and the only other copy of the subject was in the replica. A store without a subject belongs to the next token.
- **Fix:** the file `identity` has a copy, as in TypeScript. It is part of format 3, and each open writes it if it is missing or outdated.
- **Cost:** one small read for each open, and one unsynced write for each change of the identity. No time was measured.
- **Test:** `DamagedStoreTest.keepsTheSubjectOfItsOrdersIfBothPagesOfMetadataAreDamaged`, which failed before the fix.
- **A second model's testing** reran `page_fuzz`, and interrupted the write of `identity` with a kill and with `ENOSPC`. The next open rewrote the file, and a later failure of all pages
  but the first kept the subject and the home key. [TypeScript did not rewrite its copy](identity-copy-stays-lost.md).
