# Aborted writes of verdicts filled the browser's quota

- **Found by:** a model's rerun of `stores/exceeded_quota_blocks_upload` after [its first fix](exceeded-quota-blocks-upload.md).
- **Symptom:** in about half of the runs, the first uploads of 2,000 orders failed with `STORE_FAILED`. All orders committed in the end.
- **Cause:** Chromium writes a transaction and its undo records to LevelDB's log before it checks the quota. An aborted write of 1,110 verdicts (61 kB) raised the
  origin's usage by over 1 MB. The reserve released 128 kB, 256 kB and so on, and repeated the write each time. In one trace, the excess over the quota grew from
  790 kB to 3,466 kB while 2 MB were released. The write succeeded only if the log happened to reach 4 MB, and was compacted, before the reserve was empty.
- **Fix:** after the quota has aborted a write of 16 or more records, `IndexedDbStorage` creates and deletes an empty database, which starts a compaction.
  It then waits until the usage has fallen and is constant, for up to 2 s.
- **Failed attempt:** deleting a database that does not exist starts no compaction.
- **Cost:** that compaction and wait for each such abort, also in a browser that needs neither. Only Chromium 156 was tested.
- **Test:** "stores large batches of verdicts at the quota" in `browser.test.ts`, which failed in both runs without the fix. With it, the script passed 8 of 8 runs.
- **Changed test:** its first version saved 4.5 MiB, which left 11 blocks where saves stop at 10, and failed in 2 of 15 runs with the fix. So verdicts can still fail to fit once saves have used
  nearly the whole reserve, well beyond the documented 2,500 orders of 1 kB. The test now saves 3.5 MiB. A standalone copy of it passed 16 of 16 runs with the fix, and 1 of 9 without.

A second model's testing reran the script three times, and three more times with saves until one failed, after 2,592 orders. Each upload succeeded.
The changed test is weaker than its first version, because it no longer exhausts the reserve.

## The test saves 4.5 MiB again

- **Cause of its failures:** once no block was left to release, the write failed although the compaction after its last attempt had freed the log of earlier writes.
  The trace of the one failure in 15 runs ended at a usage of 7.43 MB, under a quota of 8 MB.
- **Failed attempt:** running the reserve's whole loop a second time failed in 1 of 175 runs. The first failure refills the reserve, and the second loop can end in the same way.
- **Fix:** each such write is repeated once after its compaction, before more blocks are released. A standalone copy of the test passed 133 of 133 runs on a loaded machine.
- **Cost:** up to twice the compactions at the quota.
- **Still open:** saves leave a constant 1 MiB, whatever the number of their verdicts. Twelve batches of 1,600 records failed in 15 of 15 runs, in the fourth to sixth batch.
  No repetition can fix that, and a reserve that grows with the outbox was not tried. "stores the verdicts of many small saves that have used the reserve" is expected to fail.
  It writes records to the storage; the case was not run with real orders.

A second model's testing saved orders in Chromium until one failed at the quota, in one run. All 2,593 committed, and the server had no others.

## The case of 4.5 MiB is still open

It failed with `QuotaExceededError` in the next full CI run. It keeps its workload, and is now marked as a known issue: that error skips it, and any other failure fails it.
The regression test saves 3.5 MiB again, which is less strict. No second model has checked this change.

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
- **A test that proved nothing:** that run of real transactions was the first regression test. It took over a minute, and also passed without the fix. So the failure of many small saves was only ever seen with records written directly to the storage.
- **Tests:** the case of 4.5 MiB has no skip. The case of twelve batches, whose 19,200 records followed only 72 saves, now saves small records until the quota refuses
  one, and writes two records for each. It fails without the fix, and a standalone copy passed 30 of 30 runs with 8,500 to 10,000 saves. The case of 3.5 MiB is deleted.
  Two tests that need a download got 0.8 MB more quota, as much as the reserve grew.
