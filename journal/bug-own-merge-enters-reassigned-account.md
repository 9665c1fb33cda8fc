# A rep's own merge reaches a node that was moved into a reassigned account

Found by a model's testing of [the fix for old merges](bug-own-merge-bypasses-grant.md), on real processes. **Open.**

**How it showed.** A rep of `/west` had `/west/scratch/secret`. The office moved `/west/acme` to `/east`, and then `/east/secret` into it. On the old base, the rep merged
`/west/scratch` into the account. An `add`, an `insert` and a `move` that named the rep's own node then landed on `/east/acme/secret`. An `insert` that names that node itself is `NOT_AUTHORIZED`.

**Cause.** The grant at the base allows the merge. As a merge above the base, it then replaces the grant on the target, as docs/security.md says. That rule is meant for the merges of others.
The rep needs the node's name and a pin from before the move, which `devices retire` ends.

**Fix.** None was tried. If a subject's own merge replaced no grant, two subjects could still do it together. The contract and the checker have to change with it.

**Test.** `ForwardingGrantScriptTest.deniesWorkThatAnOwnMergeLeadsToANodeThatWasNeverGranted`, which is expected to fail.
