# A fold passed a reference that was still being committed

- **Found by:** a model, testing the storage and read paths. Script `engine/fold_drops_live_reference`.
- **How it showed:** without a fault, a delete committed although acknowledged orders had live references to its node: 7 and 20 of 3,200 deletes.
- **Cause:** a live reference and a presence mark write a record to their target's partition, under a lock for reading. The read gate ignores such a lock, so a head or a fold
  took the partition for final above the record. The record was stored, and no index ever had it.
- **Fix:**
  - The coordinator derives the lock for writing from the records that a transaction has produced (`TreeOverlay.commit`), so no kind of record can lack it.
  - A participant counts each partition lock of a 0.4.0 coordinator as one for writing, also in the rounds that it recovers from its log.
  - A head has `verified_through`, which 0.4.0 never raises. Above it, a reader of references scans the records, and the compactor adds what the index lacks (`IndexUpdater.verify`).
    Both use only log entries that 0.4.0 applies alike, so they work before the upgrade is final.
  - A record at or below a final timestamp is logged as an error, and its partition is indexed again (`LateRecords`). The simulation fails on that line.
    The replicas remember such a partition only in memory.
- **Rejected, without a build:**
  - Ignoring each head of 0.4.0. A large partition would be unreadable until all its records were folded again, and again after each term of a 0.4.0 leader.
  - Repairing while the late record is applied. A 0.4.0 replica would apply that entry differently.
  - Letting only the compactor count locks for reading. That leaves two notions of a pending record, and erasures and reverts read references through the gate.
- **Cost:** a download of a partition now also waits for, or pushes, the prepared orders that have live references into it. Pinned references write no record. Each head of 0.4.0 is
  written once more, after one scan of its records. Neither was measured.
- **The repair, on real processes:** the script's orders ran on 0.4.0, and the deletes after a restart. With 0.4.0 again, 22 of 3,200 deletes committed, and with this release none, in one run each.
- **Not repaired:** a delete that 0.4.0 has wrongly committed stays committed.
- **Tests:** `FoldScenario` fails in 7 of its first 20 seeds without the fix. Its first version failed in none of 18: most of its nodes had no latency, and a fifth of its commits held a lock for writing.
  `LateRecordTest` has the heads of 0.4.0 and the late record, and `PackedLocksTest` the locks of a 0.4.0 coordinator.
