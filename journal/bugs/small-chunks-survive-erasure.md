# Small chunks survived an erasure in Chromium

- **Found by:** running the two erasure tests of `browser.test.ts` alone. After the other tests of their file, they pass. Release 0.3.0 has the bug.
- **Symptom:** in a new profile, the downloaded text was still in a LevelDB table 30 s after `resetCache`. A standalone script wrote and erased three values in turn, and the first two stayed in 4 of 4 runs.
- **Cause:** Chromium keeps a value below 64 KiB in the origin's LevelDB. Deleting a database starts a compaction, which did not drop the value. The likely reason is that the value and its tombstone reach the lowest level together. That was not confirmed.
- **Failed attempts:** deleting an empty database first, to flush the value before its tombstone, left it in 12 of 12 runs. So did that with an object store, and with a wait of 0.5 s, in 4 of 4 each.
- **Fix:** in Chromium, each chunk is a `Blob`, which has a file of its own. All three values were gone in 14 of 14 runs. Other browsers still get bytes, because Safari's private windows are known to refuse blobs. Their erasure was not checked.
- **Cost:** one file for each chunk. The time to open a store was not measured. An earlier SDK fails to read such a replica, and chunks that it stored can still stay.
- **Test:** "erases a small download from the files of a new profile".
