# What the corrections of 0.3.0 cost the morning sync

`saturation.json` ran alternately at 6cee6fea and a later commit, three times each, on a machine of 32 cores. No run had a violation.

| Commit | Syncs/s at 6cee6fea | Syncs/s | By the medians |
|---|---|---|---|
| 8cc8b31a | 695, 813, 828 | 655, 639, 699 | -19% |
| 1a9028ad, on a noisy host | 372, 496, 696 | 340, 404, 480 | -19% |
| 444f3b66 | 801, 787, 784 | 695, 648, 706 | -12%, and 17% more server CPU |
| 3f976024, with a second `fdatasync` for each log commit, on a noisy host | 691, 612, 718 | 593, 586, 517 | -15%, and 15% more server CPU |
| 0e93fa5e, the figures published with 0.3.0 | 699, 628, 643 | 641, 546, 557 | -13%, and 15% more server CPU |

The last row's runs took 75.9, 82.0 and 81.8 server CPU seconds before, and 80.4, 96.7 and 94.0 after. Each had 266,977 commits and 1,640 refusals, without warm-up,
rules or a backup. Importing 100,000 rows took 17.8 to 19.1 s of the importer's CPU, against 10.4 to 12.3 s, in three alternating runs on an overloaded machine.
The checksums in device stores were not timed.

No speed work lies between these commits, so the differences between the rows are probably noise.

The corrections were not timed one by one. By reading, the largest share should be the round that confirms the ancestors of an upload.

A first comparison gave no figures, because each run of the new code passed its limit of 400 s. A run on another machine showed that the storm
ended, and that the checker copied its whole tree for each refusal with a found value. It now copies one node.
