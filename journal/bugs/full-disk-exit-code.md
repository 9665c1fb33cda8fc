# Commands exited with 0 although their output was lost

Script: `import/full_disk_exit_code`. Found by a model's testing of the import area.

**How it showed.** `transactions inbox`, `token issue` and others exited with 0 on a full disk or a closed
pipe.

**Cause.** `PrintWriter` swallows errors, and few commands asked for them.

**Fix.** `Main` checks the output after each command.

**Cost.** None is known.

**Test.** `ProcessEnvironmentTest.failsIfStandardOutputIsFull`.
