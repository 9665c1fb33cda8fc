# One oversized upload made every later backup unrestorable

Found by a model's testing of the tools area, with the script `tools/oversized_upload_breaks_backups`.

**How it showed.** The backup verified, and its restore failed on the size of a page.

**Cause.** A page was limited to the size of a request, but a stored upload of that size shares its page with
other records.

**Fix.** A restore accepts pages of up to four times that size. An incompressible upload within a few hundred
bytes of the request limit was not tried.

**Cost.** A node can hold 128 MiB for such a page.

**Test.** `InterruptedRestoreTest.acceptsAPageThatIsLargerThanAnUpload`.
