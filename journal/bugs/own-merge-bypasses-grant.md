# A rep's own merge reopened an old merge into another territory

Script: `core/own_merge_bypasses_grant`. Found by a model's testing of the core server. 0.2.0 has it too.

**How it showed.** The office had merged `/west/acme` into `/east/megacorp`. A later token for `/west` inserted `/west/scratch/acme`,
merged `/west/scratch` into `/west`, and then named its inserted node. That raised the credit of `/east/megacorp`, and guards read its fields.

**Cause.** [The first fix](merged-id-opens-survivor.md) waived the grant on the target if any merge on the way was above the base.
The name lookup behind the new merge found the old tombstone, and followed it out of the grants.

**Fix.** A merge at or below the base cancels the waiver if it leads out of the subtree of the newer merge's survivor. That subtree is
reachable by name anyway. The checker has the same, stricter rule.

Two other rules were rejected without code. If every older merge cancelled the waiver, an order would fail because the survivor had merged
two of its own children. If only an older merge inside the token's grants did, two subjects together could reach a node that neither may write.

**Cost.** An offline order waits in the inbox if its account's survivor had earlier merged the namesake of the order's parent into a node
outside itself and outside the rep's grants. Only a path with both kinds of merge reads further ancestors.

**Test.** `ForwardingGrantScriptTest.deniesWorkThatANewMergeLeadsToADownloadedMergeOutOfTheGrant`, and
`forwardsThroughEarlierMergeWithinTheSurvivor` for the other direction.

A second model's testing reran the script, and sent five kinds of forwarded operations along three forbidden and three permitted chains of merges on real processes. All had the right verdict. Work is also `NOT_AUTHORIZED` if the target of an old merge within the survivor has since moved out. It found [one remaining gap](own-merge-enters-reassigned-account.md).
