# The mirror stalled after a rotation of the certificates

- **Found by:** a model, testing the area workweek, with the script `mirror_stalls_after_certificate_rotation`.
- **Symptom:** it retried "PKIX path validation failed" for ever, although its `ca.pem` had the new authority.
- **Cause:** `JsonClient` read that file once.
- **Fix:** it reads it again after each failure of TLS, which also serves `feed --follow`.
- **Cost:** one read of the file for each such failure.
- **Test:** `JsonClientTest.trustsAnAuthorityThatItsFileHasGainedSinceItsStart`.
