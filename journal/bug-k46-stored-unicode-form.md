# The NFC spelling does not find a stored name in another form

K46. Found by a model's reading of [the design](unicode-names.md). **Open.**

**How it shows.** Release 0.1.0 stored "Köln" in NFD. An `ensure` of the NFC spelling creates a second child that looks the same.

**Cause.** The storage compares bytes, and a supplied name selects only its own spelling or its NFC form.

**Attempt.** `NodeNames.selectSpelling` also tried the NFD form. That made the test pass, but gave a worse wrong answer. A device that subscribes to
the NFC path with an NFC grant silently lacked an order that the office then wrote at that path: the order went to the NFD node, and grants, subscriptions and rules
are matched without the tree. Giving them the NFD spellings too would open the other node wherever both exist, and takes a number of paths that is exponential in the depth.
Converting the stored names at the upgrade is not possible for an ensured node, whose ID derives from the bytes of its name and is in queued work.
These two were not built.

**Tests.** `UnicodeNameTest.nfcSpellingSelectsAStoredNfdName` is expected to fail. `nfcSubscriptionGetsWhatIsWrittenAtItsPathBesideAStoredNfdName` failed under the attempt.
