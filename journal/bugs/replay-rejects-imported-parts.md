# A replay rejected each part of an import whose target was in the tail

- **Found by:** a model, testing restores, with `replay_holds_imported_parts`.
- **Symptom:** after `restore --at --replay`, each batch of an `import --parts` waited with "has ended", and no retry passed.
- **Cause:** a batch expects the `valid_from` of its target, and the replay had created that node again with a new timestamp.
- **Fix:** for recovered work, the guard also accepts the origin in the stamp of the node's creation, which is its first timestamp.
- **Limits:** if the batch that first created the target is lost for good, another one creates it with another origin, and the rest still waits.
- **Cost:** none.
- **Test:** `CompleteTailScriptTest.findsTheIntervalOfANodeThatTheTailHasCreated`, which failed before.
