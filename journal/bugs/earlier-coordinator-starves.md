# A coordinator of 0.4.0 starved on a busy key

- **Found by:** a model that tested the [fair locks](../fair-locks.md) on real processes of both releases.
- **How it showed:** on a key whose orders take turns, two upgraded coordinators decided 234 and 239 orders in 30 s, and one of 0.4.0 none.
- **Cause:** its prepares have no priority, so each joins the end of the queue, and they wait only 1 s. Upgraded coordinators keep their position, and let the queue grow beyond that.
- **Fix:** a participant lets such a request wait for 20 s if it is ordered, which its timeout shows. It cannot deadlock, and the waiters ahead of it only become fewer.
  Making upgraded coordinators behave as 0.4.0 until the upgrade is final would have kept that release's starvation.
- **Result:** in the same case, the coordinators decided 117, 112 and 104 orders in one run, the last with 0.4.0.
- **Cost:** such a holder counts as stalled on a third shard after 23 s in place of 4 s.
- **Test:** `ParticipantTest.keepsOrderedAttemptOfEarlierReleaseInALongQueue`.
