# The NFC spelling does not find a stored name in another form

K46. Found by a model's reading of [the design](../unicode-names.md). **Open.**

**How it shows.** Release 0.1.0 stored "Köln" in NFD. An `ensure` of the NFC spelling creates a second child that looks the same.

**Cause.** The storage compares bytes, and a supplied name selects only its own spelling or its NFC form.

**Attempt.** `NodeNames.selectSpelling` also tried the NFD form. That made the test pass, but gave a worse wrong answer. A device that subscribes to
the NFC path with an NFC grant silently lacked an order that the office then wrote at that path: the order went to the NFD node, and grants, subscriptions and rules
are matched without the tree.

**Second attempt.** `NodeNames.listSpellings` also gave them the NFD spellings. The first two tests below then passed, but where both nodes exist, a grant on
one read the other. Tokens that have been issued must not gain access, so it was undone. A complete fix must match grants, subscriptions and rules against the tree. It was not built.
Converting the stored names at the upgrade is not possible for an ensured node, whose ID derives from the bytes of its name and is in queued work.

**Tests.** `UnicodeNameTest.nfcSpellingSelectsAStoredNfdName` is expected to fail. `nfcSubscriptionGetsWhatIsWrittenAtItsPathBesideAStoredNfdName` failed under the first attempt,
and `nfcGrantDoesNotOpenAStoredNfdSibling` under the second.

## Options that remain

None of these is built or measured. The results follow from [the contract](../../docs/concepts/validation.md#guards).

| Option | Result |
|---|---|
| Refuse an `insert`, `ensure` or `rename` beside a canonically equivalent name with `NAME_TAKEN` | Each order behind an `ensure` of the NFC spelling goes to the inbox, and its retry fails too. Looking up only the NFD form misses mixed forms, so it needs an index of normalized names or a scan of the siblings. A device that carries only the NFC path cannot predict it |
| Forward that `ensure` to the stored node | The first attempt again: the order lies at a path that the rep's grant and subscription do not cover |
| Rename all stored names to NFC | Right for inserted nodes. A renamed ensured node keeps the ID of its old name, so each later `ensure` of the NFC name fails with `NAME_TAKEN` |
| A command that converts the stored names, by kind of node | Preferred. It removes the cause, and no sync pays for it |

The command reads one snapshot, lists each name that is not NFC, and converts it in one transaction, children first.

1. It renames an inserted node. Paths, subscriptions and grants in the old spelling still select it, because they cover the NFC spelling. A grant in NFC begins to cover it, so the listing must say so.
2. For an ensured node, it ensures the NFC sibling, copies the fields, moves the inserted children, repeats this for the ensured children, and merges the old node into the new one. Queued additions and inserts are then forwarded.
   `mergeWithChildren` does all that for descendants, but accepts no ensured duplicate. Lifting that limit would keep the command small.
3. Where both spellings exist, it reports the pair and changes nothing, since only a person knows whether they are one account.

A queued `ensure` of the old spelling can bring that name back, so the command must be repeatable, and run again once the outboxes of earlier SDKs have drained.
