# A missed redirect reveals its target to another subject

Found by a model's testing of [a fix to verdicts](dependencies-reveal-values.md), on real processes (`missed_redirect_reveals_target.py`). That fix did not cause it. [Fixed since](../recovered-work.md#grants-and-causes).

**How it shows.** The office redirects a refused order to another account. A subject has no grant on the order or either account, but knows the order's home key, and the IDs of the order and the old account.
Under that home key it uploads a transaction that fails, and then one that names both nodes. The verdict is `NODE_REDIRECTED`, with the IDs of the retry and the new account. It has no name, field or author.
With another home key the verdict is `NOT_AUTHORIZED`. By reading, work from an epoch before a restore needs no particular home key.

**Cause.** `RedirectGuard` runs before the authorization, and compares home keys but not subjects.

**Not tried.** A read grant on the target is the wrong condition: the order's author needs the redirect also if the office chose an account outside the author's grants.
A fix would authorize the old account first, and must still keep the redirect for the office's retry of work whose grant was withdrawn.

**Test.** `RedirectGrantScriptTest.revealsNoRedirectToAnotherSubjectWithTheHomeKeyOfTheOrder` is expected to fail.
