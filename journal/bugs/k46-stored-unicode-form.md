# The NFC spelling does not find a stored name in another form

K46. Found by a model's reading of [the design](../unicode-names.md). Fixed by a refusal and a conversion.

**How it shows.** Release 0.1.0 stored "Köln" in NFD. An `ensure` of the NFC spelling creates a second child that looks the same.

**Cause.** The storage compares bytes, and a supplied name selects only its own spelling or its NFC form.

**Attempt.** `NodeNames.selectSpelling` also tried the NFD form. That made the test pass, but gave a worse wrong answer. A device that subscribes to
the NFC path with an NFC grant silently lacked an order that the office then wrote at that path: the order went to the NFD node, and grants, subscriptions and rules
are matched without the tree.

**Second attempt.** `NodeNames.listSpellings` also gave them the NFD spellings. The first two tests below then passed, but where both nodes exist, a grant on
one read the other. Tokens that have been issued must not gain access, so it was undone. A complete fix must match grants, subscriptions and rules against the tree. It was not built.
Converting the stored names at the upgrade is not possible for an ensured node, whose ID derives from the bytes of its name and is in queued work.

**Fix.** Both of these, since neither is enough alone.

- The guard of a name also looks up its NFC and NFD forms, so the second sibling is refused with `NAME_TAKEN`. An ASCII name costs nothing more, and any other one look-up.
  Alone, it would leave the orders behind such an `ensure` in the inbox for ever.
- `nomadtree normalize-names` converts the stored names in any form. Alone, it would protect only those who run it in time.

The guard forbids the obvious conversion of an ensured node, which is to ensure the NFC sibling and merge the old node into it. So the command merges the old node into a temporary one,
and that into the new sibling. Forwarding follows both merges. Between them it renames the temporary node to the NFC name and back, because an `ensure` would accept a sibling
that had appeared since the scan, and the copied fields would overwrite its own.

A name that mixes composed and decomposed characters has exponentially many spellings, so the guard does not find it by look-ups. The command does.

**Tests.** `UnicodeNameTest.refusesASiblingInAnotherForm` and `commandConvertsStoredNamesAndForwardsQueuedWork`.

## Options that were not built

| Option | Result |
|---|---|
| Forward the `ensure` to the stored node | The first attempt again: the order lies at a path that the rep's grant and subscription do not cover |
| Rename all stored names to NFC | Right for inserted nodes. A renamed ensured node keeps the ID of its old name, so each later `ensure` of the NFC name fails with `NAME_TAKEN` |
| Scan the siblings for each name that is not ASCII | Finds mixed forms too, but makes an import of such names under one parent quadratic |
