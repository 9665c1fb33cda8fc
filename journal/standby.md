# A standby cluster

## Problem

A restore verifies and loads a base and its log, which takes as long as the data is large. A second site should serve within a minute.

## Options

| Option | Verdict |
|---|---|
| Raft learners at the second site | Not built: the shards would not stop at one cut, and the promotion would be a salvage |
| Run `restore --test` again and again | Not built: it verifies the whole log each time, which the retention then deletes |
| A restore that stays unfinished, and applies the log in steps between two manifests (chosen) | It reuses the pages, the seal, the tail and the devices' recovery |

A shard skips a page of the log whose number it has passed, so each run must build the same pages. A standby's pages depend on when it looked at the archive.
So the root's shard first logs the step, by its two manifests, and accepts only the successor of its last one. A step's pages derive from those manifests alone,
and their numbers begin with the step's. A process that starts repeats the last step. Two processes run the same steps, so no lock or lease is needed.

A segment can hold entries above its manifest's timestamp. A step therefore reads from the last manifest that has no such entry, and filters by timestamp.
The cut of the new epoch is set only after the seal. Until then the shards refuse to finish, because they hold records above the cut of their origin.

## Not done

- A step lists the segments of each shard that has new ones, one shard after the other, and reads each twice. Its lag on S3 with many shards is not measured.
- The shards neither prune, split nor erase while they await a restore. The guide says when to replace a standby.
- `cluster status` does not show the lag.
