# The import of an ensured node made an inserted one

Script: `import/export_root_not_ensured`. Found by a model's testing of the import area.

**How it showed.** After `orders` was restored from an export, each `ensure` of it failed with `NAME_TAKEN`.

**Cause.** The importer always inserted the `--into` node.

**Fix.** The ID in the export shows that the root was ensured. If `--into` has the same name, the export is
imported as the only part of an ensured target. If that node has content, a claim with another hash tells
whether this input has begun it. Under another name the node is inserted as before.

**Cost.** None is known.

**Test.** `ExportTest.restoresEnsuredRootUnderItsName`.
