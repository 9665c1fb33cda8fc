# Other users could read backups and exports

Found by a model's testing of the operator's tools.

**How it showed.** In an existing directory, the manifest with the receipt secret had mode 0644.

**Cause.** Only a new directory got a private mode.

**Fix.** The manifest, the page files and exports get mode 0600. A node creates the directories of its stores with 0700.
Existing files keep their mode, and a device's store in an existing directory follows the umask.

**Cost.** Another user needs a `chmod` to read them.

**Test.** `ExportTest.createsFilesWithTreeDataForTheOwnerAlone`.
