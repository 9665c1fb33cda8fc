# The feed listed a delete or merge that changed nothing

K18. Found by a model's check of recorded histories.

**How it showed.** Two reps deleted one account, and the feed had two `delete` effects. If a new account had taken the name in between, a
mirror by path deleted that one.

**Cause.** Effects were derived from the operations and the verdict alone.

**Fix.** `EffectLister.removeRepeatedEndings` drops an ending whose node had ended before that operation, by the headers that the page loads anyway.

**Cost.** No further call.

**Test.** `ChangeFeedTest.omitsARepeatedDeleteWhosePathNowBelongsToAnotherNode`.
