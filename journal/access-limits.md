# Known gaps in access control that break no promise

A model compared each with docs/security.md and docs/rules.md. The script `access/k28_k30_k31_documented_gaps`, in
[experiments/script-corrections](../experiments/script-corrections), shows K28, K30 and K31 on real processes, and checks that none is wider than the docs
state. It found [one bug](bugs/namesake-blocks-rules.md). K29 and K52 have tests. The last row is judged by reading.

| Gap | Why it stays |
|---|---|
| K28: a late sync records an old token's grants again | That token is still valid, so its holder has those grants anyway. The next cursor extends the newer grants over their watermark. `token end` closes it |
| K29: a device that holds its base back keeps a withdrawn grant for additions | Its requests equal those of a device that was offline, whose orders must commit. `devices retire` ends the pin. It is now an [open bug](bugs/upload-only-device-keeps-withdrawn-grant.md) |
| K30: `copyOf` takes any past price | An offline order must commit at the price that its tablet showed, and the server cannot know when that was |
| K30: a delete needs no permission for descendants, and a failed `rules set` leaves two versions | Both are the documented rules. `rules show` reports the second, and a repeat repairs it |
| K30: a writer of `/` can write `/.rules` before the first `rules set` | Shards enforce only the copies that they have logged, and `rules set` ignores an implausible version |
| K31: transactions without a store secret | The promise covers stores of the SDKs, which send one. Without it, a right guess of the content gets the verdict, and a claimed predecessor counts as seen. The successor still needs its own grant |
| K52: a sync without the home shard records no grants | It runs only with the grants of its cursor, which extends them at the next sync. `DeadShardScriptTest` now commits an order after grants A, B, A, an outage and a withdrawal. An ended pin is promised nothing |
| A rule checks the operand of a `max` or `min` that writes nothing | The verdict so does not depend on concurrent writes. docs/rules.md now says it |
