# What the corrections of 0.3.0 cost the morning sync

`saturation.json` ran alternately at 6cee6fea and 8cc8b31a, three times each, on an idle machine of 32 cores.
[Performance](../docs/performance.md#release-030) has the runs: the median fell from 813 to 655 syncs/s, and the servers' CPU for each
sync rose from 12.9 to 15.9 ms. The slowest run of 0.2.0 was as slow as the fastest of 0.3.0.

The corrections were not timed one by one. By reading, the largest share should be the round that confirms the ancestors of an upload.

A first comparison gave no figures, because each run of the new code passed its limit of 400 s. A run on another machine showed that the storm
ended, and that the checker copied its whole tree for each refusal with a found value. It now copies one node.
