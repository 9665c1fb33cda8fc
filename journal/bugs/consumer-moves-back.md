# A consumer moved back after a restore

Found by a model's testing of the restore area, with the script `restore/consumer_moves_back`.

**How it showed.** A repeated acknowledgement delivered two events again.

**Cause.** Any position replaced one of another epoch.

**Fix.** Positions are compared within the history that the epochs share.

**Cost.** None.

**Test.** `RestoreTest.feedCursorsStayValidUpToTheBackup`.
