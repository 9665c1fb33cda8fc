# A large summary is rebuilt by each download

K54. Found by a model's reading of the download code. **Open**; no fix was attempted.

`NetChangeCache` drops a summary above a tenth of the tree cache. With 5,000 changed fields and a cache of 2 MiB, the
second load of the same range takes 5,001 cursor steps; with 64 MiB it takes under 100. It was not run on a cluster.
A larger share would only move the threshold. A fix needs a summary in parts or on disk.

Test, expected to fail: `TreeStoreTest.secondDownloadRereadsNoChangesOfASummaryAboveATenthOfTheCache`.
