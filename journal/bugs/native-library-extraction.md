# Each kill left a native library in the temporary directory

Script: `import/native_library_extraction`. Found by a model's testing of the import area.

**How it showed.** A killed `server` left 17 MB, and a killed `import` 1 MB.

**Cause.** RocksDB and SQLite delete their extracted library only at a normal exit.

**Fix.** `NativeLibraries` deletes it as soon as it is loaded. If loading fails, the message names the
directory and what it needs.

**Cost.** None is known.

**Test.** `ProcessEnvironmentTest.leavesNoLibraryAfterAServerIsKilled` and
`leavesNoLibraryAfterAnImporterIsKilled`.
