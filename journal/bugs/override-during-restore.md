# An override during a restore stopped the cluster for good

`override_during_restore`. Suspected in a model's review of the recovery, and reproduced by a model's testing of it.

## How it showed

A shard of a restore target lost two disks while its pages were loaded, and was overridden. The next `restore` timed out after
two minutes, and the shard waited for "a leader of every shard". With one lost disk, the restore finished.

## Cause

A shard that awaits its restore refuses the requests of the recovery, and one that recovers refused those of the restore.

## Fix

The steps of a restore pass a pending recovery, which therefore runs after the restore, and counts the shard as complete up to the backup.

That alone would lose data: a command that outlasts the override does not resend the pages that the shard has lost. So the shard
refuses pages and the last step until a restore has begun since its last override. At first only the leader remembered that. On real processes
(`force_rejoin_blocks_restore`), the next run then failed too, as it does after any change of leader. The shard now logs it. That run then restored
everything, and still reported another epoch, which the recovery had begun before the repeated last step. That step now ignores the epochs of overrides.

The first version passed the simulation and still hung on real processes: with every shard overridden, none answered the
query for ended tokens, so the API accepted no request. A shard that awaits its restore now answers it as provisional, as it does without an override.

## Cost

After such an override, the restore runs again from its first page.

## Test

`OverriddenRestoreScriptTest` got no answer before the fix. The script now restores all 300 nodes, also if its first command continues.
