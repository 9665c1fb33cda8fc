# Concurrent index commands failed on each other's version

Found by a model, working through a week as a new user.

**How it showed.** Of four `index create` commands for different names, two failed with "read them again", which a user of the command cannot do.

**Cause.** The command sends the catalog's version, so that a late copy undoes nothing, and gave up when any index had changed.

**Fix.** It reads the catalog again, and repeats the request unless the named index has changed.

**Cost.** None.

**Test.** `IndexApiTest.runsConcurrentCommandsForDifferentNames`.
