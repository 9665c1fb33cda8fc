# A part could not resume once its paths selected other nodes

Found by a model's reading of the importer.

**How it showed.** After a node on a path was renamed, every rerun of an interrupted part failed.

**Cause.** The claim binds a part to the IDs that its paths selected, and each run resolved them in its own snapshot.

**Fix.** Before its claim, a part that uses paths commits an empty transaction whose base is its snapshot. A later run looks
that up, and resolves the paths there. If that history is pruned, it uses its own snapshot, as before.

**Failed attempt.** Planning again at the claim's timestamp, which a placeholder reveals to any token. It missed a path that now
selects nothing, and a change between the start of the command and the claim, which can be hours apart.

**Open.** The lookup needs the administrator role. Any token records the snapshot, so an administrator can resume for it.

**Cost.** One lookup for each part, and one transaction for each part with paths.

**Test.** The `resumesPart` tests of `ImportKnownIssuesTest`.
