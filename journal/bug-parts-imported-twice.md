# A part was imported twice into a recreated target

Script: `import/parts_imported_twice`. Found by a model's testing of the import area.

**How it showed.** The `--into` node was deleted and ensured again while an importer ran. Repeating that
command duplicated the unnamed rows of a part.

**Cause.** An ensured node keeps its ID. The importer wrote to the new node under transaction IDs that derive
from the old `valid_from`.

**Fix.** The importer reads `valid_from` after each claim and commit, and stops if it has changed. If a commit
has reached the new node, it also claims the name there with a hash that no plan has, so that another run
fails. No operation can guard on `valid_from`, and a marker field was rejected on paper, since rules can
forbid it and devices would download it. That left a gap: an importer that is killed between that one commit
and its claim. So the transactions of a part now carry a business key that does not depend on `valid_from`. Before its claim, a run
looks up the first commit with that key above `valid_from`, and stops if its base is below.

**Open.** That search needs the administrator role. Rejected on paper for other tokens: an `expectChildren` on the target's
parent fails for any new sibling; IDs from a sequence of claims would not recognize the parts of 0.2.0; and a placeholder for each
old transaction would fill the inbox.

**Cost.** One read for each transaction of a part, and one search on all shards for each part. Not measured.

**Test.** `ImportCompletenessTest.importsNoPartTwiceIntoARecreatedTarget`, and the `importsPart` tests of `ImportKnownIssuesTest`.
