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
