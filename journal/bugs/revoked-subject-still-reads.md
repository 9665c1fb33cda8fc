# A revoked subject read the overview, and learned which paths exist

Script: `access/revoked_subject_still_reads`. Found by a model's testing of the access area.

## Symptom

A revoked support token got `/v1/cluster/overview`. A revoked rep got 403 for a path that exists, and 200 for one that does not.

## Cause and fix

The cause, fix, cost and test are those of [the revoked administrator](k7-revoked-administrator.md).
