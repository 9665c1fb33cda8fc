# A revert deleted a node that was still referenced

- **Found by:** a model, testing the area connectors, with the script `revert_deletes_referenced_node`.
- **Symptom:** with 10,000 newer references, an older one was overlooked, and lost its target.
- **Cause:** a shard listed the newest 10,000 sources, and the plan took that for all. A large answer could also leave out whole shards.
- **Fix:** the sources come in pages by ID, and the plan reads until it finds a live one.
- **Cost:** a shard sorts all sources of the targets for each page.
- **Test:** `RevertTest.findsAReferenceAmongMoreThanOnePageOfFormerOnes`.
