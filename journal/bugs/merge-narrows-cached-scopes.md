# A merge made the view forget which fields it carries

Found by a model's run of the deterministic simulation, in restore seed 6000004. The [fix for a survivor's children](merge-guesses-children.md) caused it.

**How it showed.** A device that carried the whole tree queued an `expect` that was false in its view. On real processes, after a `mergeWithChildren` of a
duplicate with uncarried children, the survivor's grandchildren had `carriesFields` false, and an `add` to an absent field of one was not displayed.
If the merge was rolled back, as in a failed `transact`, that lasted until the view was rebuilt.

**Cause.** Such a merge narrows the scope of the survivor and its descendants. The cache of replica nodes derived a child's scope from the narrowed one,
and a rollback does not reach that cache.

**Fix.** In both SDKs, a node of the replica inherits from its parent's initial scope, which never changes.

**Cost.** One more reference in each node of the view.

**Test.** In `conformance/local-view.json`, "the descendants of such a survivor keep their fields" and
"a merge that is rolled back leaves the survivor's descendants carried". Both were seen to fail on both SDKs before the fix.
