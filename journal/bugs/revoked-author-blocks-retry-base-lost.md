# One revoked author stopped retry-base-lost

Found by a model's testing of the access area, with the script `access/revoked_author_blocks_retry_base_lost`.

**How it showed.** The command exited with 1 before it reached the others' orders.

**Cause.** The upload as that author threw `DEVICE_REVOKED`.

**Fix.** Such an entry remains, and the request goes on.

**Cost.** None.

**Test.** `RestoreTest.revokedAuthorDelaysOnlyItsOwnResends`.
