# `pathColumn` kept the spaces around its names

- **Found by:** a model's testing of the operator's tools, as a lead.
- **How it showed:** `north / paris` made the nodes "north " and " paris" beside those of `north/paris`, without an error.
- **Cause:** `TableReader` stripped the whole cell, but not each name.
- **Fix:** it strips each name, as templates do. A blank name between two slashes makes the row bad.
- **Cost:** such nodes of an earlier import must be renamed before `--update`.
- **Tests:** `ImportCellTest.stripsWhitespaceAroundEachNameOfAPathColumn`.

A second model's testing imported empty paths, and paths with outer slashes and with spaces around and within names, into a real cluster. All gave the expected tree.
