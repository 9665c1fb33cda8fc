# One rep filled a node's watched paths

Found by a model, testing [the limit on watched paths](subscriptions-exhaust-heap.md) (`one_rep_fills_watch_index`).

**How it showed.** One read-only rep opened 19 streams of 10,000 paths. Another rep's streams of 200 paths then got `OVERLOADED`, from the 47th on.

**Cause.** The limit had no share for a subject.

**Fix.** The rule of the attachments' readers: once the index is half full, a subject other than an administrator opens further streams only within an eighth of it. The rep now gets 9 streams, and all 60 others open.

**Cost.** One map entry for each subject with a stream. About five subjects together can still fill the index.

**Test.** `SubscriptionMemoryScriptTest`.
