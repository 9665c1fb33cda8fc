# An erasure kept the chunks of a replaced file, or deleted its orders

Found by a second model's review of [the recovery of pages](unreadable-page-loses-orders.md), which caused it. The loss is fixed. A part of the leak is open.

- **Symptom:** SDK 0.1.0 kept downloaded data in LevelDB. If a bad sector cut each such chunk of a file, the rest of them stayed in `*.unreadable` after `resetCache` or a revocation.
  If the file had an intact chunk, the orders of its bad pages could no longer return. That loss also showed on real processes (`replaced_erasure`).
- **Cause:** the erasure kept or deleted a whole file.
- **Fix:** it first copies the file's intact outbox records to a table, `*.extracted`. It deletes the file if no unreadable page can have an outbox record. A batch's first key
  shows that in a log, and the index in a table, where chunks sort first. Otherwise it overwrites the readable bytes of the identified chunks with zeros, and leaves
  the file `erasure-pending`. Each open then repeats the erasure, and the first that can read the pages completes it.
- **What stays:** until then, an unreadable page that can have an order keeps its chunk bytes. That page can only be kept or destroyed whole. A chunk that such a page has cut
  from its key stays too, because only that key tells it from the end of an order, which can contain the same values. If a table's index is unreadable as well, so do its later compressed blocks.
- **Cost:** while `erasure-pending` exists, each open reads the replaced files. Two new kinds of file in the unreleased store format 3. No time was measured.
- **Test:** in `log-recovery.test.ts`, "erases a replaced file whose only chunk of format 1 has bad page" and "keeps the unreadable entry of a replaced file that has a chunk of format 1"
  were expected to fail. "erases the chunks of format 1 and keeps the entries" fails each page of a log and of a table in turn. "loses only the write in a bad sector" again requires that the erasure deletes
  the file. "erases a chunk of format 1 while the page with its key is unreadable" is expected to fail.

A second model's testing reran `replaced_erasure`, and failed each page of a log and of a table during `resetCache`, in stores of SDK 0.1.0, 0.2.0 and 0.3.0 (`erasure_sweep`).
In all 37 cases, each order committed once after the page had recovered, and no log, table or replaced file kept the downloaded text.

## The report

The remaining page cannot be classified without reading it, so the choice belongs to the app. `hasPendingErasure` reports the marker, and `resetCache({ force: true })` extracts the readable orders and deletes the files.
The test that was expected to fail now checks both.
