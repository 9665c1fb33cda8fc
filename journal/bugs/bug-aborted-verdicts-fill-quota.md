
## The cause of that case, and the fix

A standalone copy of the test logged the usage and the reserve after each aborted write and each compaction. On three cores it failed in 1 of 20 runs.

- **Wrong guess:** that the wait for the compaction timed out on a slow machine. In the failed run, each compaction ended within 0.3 s.
- **Cause:** Chromium admits a transaction only if about 400 bytes for each of its records are free, although a small record then takes about half of that. A batch of 1,600
  needed over 600 kB free, and kept about 200 kB. So the third batch needed about 1.0 MB, of the 1.18 MB that the saves had left. The rest of the last compaction decided the run.
  The same sum shows that the 4,000 records of one upload's 2,000 verdicts could never have fitted.
- **Fix:** saves leave 16 blocks instead of 10, and more once the pending transactions need it: 8 blocks for a write, and 400 bytes for each verdict. The SDK writes at most 500 verdicts at a time.
  The reserve grew by the same 6 blocks, so 4.5 MiB of saves still use all but one of the blocks that saves may take.
- **Rejected:** taking the 6 blocks from the saves. After a download has filled the quota, that would have left space for about 1,000 orders instead of 1,800.
- **Result:** the standalone copy passed 60 of 60 runs on the same three cores, with at least 6 blocks left. In Chromium, 7,018 real transactions of one `add` were saved until the quota refused one, and all verdicts were stored.
- **Tests:** the case of 4.5 MiB has no skip. That run of real transactions replaces the case of twelve batches, which was expected to fail: its 19,200 records followed only 72 saves. The case of 3.5 MiB is deleted.
  Two tests that need a download got 0.8 MB more quota, as much as the reserve grew.
