# The documented steps failed with the operator's own certificate authority

Found by a model's testing of the operator's tools.

**How it showed.** Once `ca.pem` in the cluster's directory was replaced, `cluster add-node` and `--keys-from` failed with
"are not a cluster's own certificate authority".

**Cause.** Commands trust that file, so the operator must change it. The docs did not say how. Both commands issue certificates with
the first one in the file.

**Fix.** `docs/security.md` says to append to the file, and to replace the certificate of each new node before its start. No code has changed.

**Test.** No automated one. The steps were run on real processes with an RSA authority from OpenSSL: init, add a node, back up and restore.
