# A copy counted an erased attachment

Found by a model, working through a week as a new user.

**How it showed.** `restore --erasures` printed "Copied attachments: 1" for content that it had rightly left out.

**Cause.** The cluster accepts the objects of an erased attachment without keeping them, and the command counted its requests.

**Fix.** It counts the manifests that the target lists afterwards.

**Cost.** One more listing for each node whose attachments were copied. Not measured.

**Test.** `AttachmentRestoreTest.outlastsFailuresAndRestoresUntilItIsErased`.
