# A follower supersedes an addition of an earlier amendment

Open.

- **Found by:** a model's testing of fixes for [redirected additions](follower-drops-redirected-addition.md), in a scripted simulation. It was not run on real processes.
- **Symptom:** after a restore, a waiting order adds 1, and its device's later work sets 100. A person amends the retry to add 5 more. That attempt fails, and the next one commits and leaves 100 instead of 105.
  An addition that SDK 0.2.0 redirects to such a field is dropped too, because that SDK records no redirects.
- **Cause:** the second retry replays the amendment, and `Chain.wasWaitingInView` matches by fact, not by operation.
- **Failed attempt:** an `add` has a follower only if the waiting attempt has one with the same node, field and delta. Equal ones are counted, and the redirected ones come first.
  Eight passing cases of `FollowerScriptTest` and `SuccessorScriptTest` then failed, also with unchanged retries. `Chain` loads stored attempts without their values,
  so that no delta matches. Keeping the deltas was not tried.
- **Tests:** `FollowerScriptTest.followerDoesNotSupersedeAnAdditionOfAnEarlierAmendment` and `followerDoesNotSupersedeAnAdditionThatAnEarlierSdkRedirects` are expected to fail.
