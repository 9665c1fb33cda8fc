# K25: A restore loses work that no device retains

Found by a model's reading of the documentation. It is open.

Imports, JSON transactions and the office's resolutions after the backup are gone after a restore. Only the lost cluster
had them, so no restore can bring them back. A fix needs a copy outside the cluster before each acknowledgement.

`RestoreTest.jsonTransactionAfterTheBackupSurvives` is expected to fail.
