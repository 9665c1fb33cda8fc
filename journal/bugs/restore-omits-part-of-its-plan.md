# A restore reported success without having checked all that it needs

Found by a model, testing the archive, with the scripts `archive/replay_drops_later_epoch`, `archive/replay_skips_gap`, `archive/replay_forgets_idempotency_keys`, `archive/missing_first_segment_unnoticed` and `archive/damaged_erasure_blocks_restore`.

**How it showed.** `--replay` dropped a later epoch or the commits of a gap, and printed "0 lost". A replayed payment committed again when it was repeated. A missing first segment went unnoticed. A damaged erasure passed `--verify-only`, and failed the restore after the seal.

**Cause.** The plan had only the base and the log up to the cut, and was made after the seal. The tail was whatever segments of one epoch existed, without its settings. The erasures were read while loading. Position 0 stood for "any first segment".

**Fix.** `RestorePlan` has the tail, the secret of the idempotency keys, the revocations and the erasures. `restore`, `--verify-only` and `promote` make it before the seal. `TailPlanner` checks each later epoch against its last manifest, follows the origins to the newest one, and counts the transactions of other branches. Each manifest has the count of the erasures.
What is missing is an error. `--accept-loss` goes on and lists it, because one damaged object must not put all later commits out of reach.

**Cost.** The tail and the erasures are checked before and after the seal. So is the log since the base, if the old cluster has written in between. A damaged list of revocations is now an error.

**Test.** `RestorePlanScriptTest`, `ErasureRestoreScriptTest.refusesAnArchiveThatHasLostAnErasure`.
