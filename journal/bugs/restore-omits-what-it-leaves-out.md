# A restore did not say what it had left out

Found by a model, testing the area archive, with the scripts `replay_drops_indexes_and_consumers` and `interrupted_restore_omits_attachments`.

**How it showed.** `--replay` said that the rules were those of the cut, although it replays them, and did not mention the later indexes and consumers, which it drops.
A restore that was killed just after it had opened the cluster copied no attachment, and its second run said only that it had finished.

**Cause.** The first message was older than the replay of rules. The hint at `attachments copy` came only after a wait of 3 s for the cluster's header.

**Fix.** The first message names the indexes and consumers, and the second run's error names the copy.

**Left.** A replay still does not create those indexes and consumers, and a second run does not copy by itself. Neither was attempted.

**Test.** None.
