# A part was imported twice into a recreated target

Script: `import/parts_imported_twice`. Found by a model's testing of the import area.

**How it showed.** The `--into` node was deleted and ensured again while an importer ran. Repeating that
command duplicated the unnamed rows of a part.

**Cause.** An ensured node keeps its ID. The importer wrote to the new node under transaction IDs that derive
from the old `valid_from`.

**Failed attempts.** The importer read `valid_from` after each commit, and blocked the part's name if a commit had reached the new node. That missed an importer that was killed
in between. A search for such commits by a business key closed the gap, but only for the administrator role. A marker field was rejected on paper, since rules can
forbid it and devices would download it.

**Fix.** An `expect` can require the `valid_from` of its node, and each transaction of a part ends with one. So no row reaches the new node, and a rerun imports the part once.

**Cost.** One more operation in each transaction, in place of one read after it. `Expect` has one more field, in the unreleased sync protocol 2.

**Test.** `ImportCompletenessTest.importsNoPartTwiceIntoARecreatedTarget`, and the `importsPart` tests of `ImportKnownIssuesTest`.

A second model's testing recreated the target during a part. The rerun was right, but the inbox's trial of a retry ignored `valid_from`, and had no conflict although the commit failed.
It now reports `NODE_ENDED`: `ImportKnownIssuesTest.reportsARecreatedTargetInTheTrialOfARetry`.
A third model repeated that on separate processes. The trial and the retry reported the conflict, and the rerun imported each row once.
