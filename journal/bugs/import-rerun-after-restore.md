# An import could not resume after a restore

Script: `import/import_rerun_after_restore`. Found by a model's testing of the import area.

**How it showed.** The command failed with "was uploaded before with other content".

**Cause.** Each resent transaction had the current epoch, which changed its content.

**Fix.** The transactions have epoch 0, which stands for the current one. That is safe because [the request
has the epoch](import-across-restore.md) in which the run got each base.

**Cost.** The plan has a new version, so an import that 0.2.0 began cannot resume under 0.3.0.

**Test.** `ImportRestoreTest`.
