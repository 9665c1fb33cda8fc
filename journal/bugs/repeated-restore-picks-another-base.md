# A repeated restore picks another base

**Found by** `StandbyScriptTest`, after other changes had shifted its schedule.

**Effect.** A standby that was started again, or an interrupted restore, failed with "the cluster holds a part of another base backup", and needed a new cluster. No data was lost.

**Cause.** The second run keeps the cut of the first, and took the newest base for it. A base writes its descriptor after its last round, so it can arrive later for a cut at that round.

**Fix.** The plan tries the base that the cluster already holds first. It has no cost.

**Test.** `StandbyScriptTest.keepsItsBaseWhenALaterOneForTheSameCutArrives`.
