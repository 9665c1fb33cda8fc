# A truncated gzip file was imported in part

Script: `tools/import_truncated_gzip`. Found by a model's testing of the tools area.

**How it showed.** A file that ended in the header of its second member gave 100 of 200 rows, with exit code
0.

**Cause.** `GZIPInputStream` takes an unreadable later header for the end of the file.

**Fix.** Commons Compress reads gzip, and rejects anything after a member that is not a member.

**Cost.** One more dependency. A file with padding after its last member is refused. Speed was not measured.

**Test.** `ImportCompletenessTest.rejectsGzipFileThatEndsInTheHeaderOfALaterMember`.
