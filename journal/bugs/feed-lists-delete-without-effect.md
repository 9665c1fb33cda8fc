# The feed listed a delete that had no effect

Found by a model's testing of the core under load, with the script `feed_lists_delete_without_effect`.

**How it showed.** A rep ensured a node and deleted it, while the office merged its parent. The merge forwarded the ensure, so the delete
changed nothing. The feed still listed it as an effect, for an ID that had never been a node.

**Cause.** Only a tombstone counted as an earlier end. The ID of a forwarded ensure has only a forwarding header.

**Fix.** That header counts too. No cost is known.

**Left alone.** The delete commits without effect, as does every delete of a node that a merge has ended. Forwarding it would end
the survivor's node, which can hold work that its author never saw.

**Test.** `ChangeFeedTest.omitsADeleteOfAnIdWhoseEnsureWasForwarded`.
