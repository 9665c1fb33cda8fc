# What the checks of 0.2.0 did not cover, and what they cover now

K56 to K62 come from a model's reading of the journal. They are weaknesses of the checks, not faults of the product. The independent runs below
were a model's testing on real processes. Their scripts are not in the repository.

| Gap | Now | Still open |
|---|---|---|
| K56: the checker was widened after failing seeds | A model that did not write a change forges histories against it. [The review](checker-review-0.3.0.md) has each case | The holes that the review lists |
| K57: the checker trusts views behind pending work | No change | An SDK that displays an invented value behind pending work passes the checker. Seeds 78 and 472 of [the dropped comparison](validation-review.md) were not explained |
| K58: unconfirmed differences, declared `HISTORY_PRUNED`, possibly recorded tokens | No change. A history does not show the lost reply, the horizon or the recorded grants | All three. docs/checker.md states them |
| K59: no checker models rules | The scenario `rules` compares the tree before and after a restore under rules and partial grants. `RuleScriptTest` checks copies while nodes fail | The history checker still takes a declared `RULE_VIOLATED` on trust |
| K60: two planted bugs were never caught | `LeaderClockScriptTest` fails if a probe or a scan reports the clock without confirming its term; both were planted. `ConcurrentSummaryTest` and `ScanTest` force two races of downloads | The mark of a rolled-back move has no test. It [loses nothing unseen](validation-review.md) |
| K61: the simulation has no threads, HTTP or RocksDB, and the independent check was narrow | At 6c50c5ca, five independent runs recorded 223,049 transactions and 54,967 replica comparisons. Their faults included empty, old and corrupt disks, splits, drains and changes of the replica count. One run gave three reports, which that model judged to be errors of its checker | The simulation is unchanged. Those runs had no restore, `force-rejoin`, full disk or wrong clock |
| K62: untested situations | At 6c50c5ca, independent runs passed four killed first starts after an upgrade, 14 I/O errors, `ENOSPC` or kills during splits, and two during restores. The rep app placed orders in WebKitGTK | Power loss on a device, Android, Safari, Firefox, systemd, disk faults during a drain, the restore of 15 GB, and a store that 9282ed7 left in the middle of a trim |
