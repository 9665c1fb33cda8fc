# The scripts of old bugs after the redesign of restores

This is a model's review of commit 0e99824a, by a model that wrote none of the product. Each script reproduces an old bug on real processes.
They ran with the [corrections](../experiments/script-corrections/README.md), four or five at a time on 12 cores of a busy machine, and without their controls.

Of 93 scripts, 86 pass. Six find acknowledged work in the inbox instead of the tree, as the contract now says, and one triggers its fault unreliably.
None showed a loss, a doubled order or a leak.

| Area | Ran | Passed | Outdated | Regression | Not run |
|---|---|---|---|---|---|
| `restore` | 4 | 4 | 0 | 0 | `old_sdk_edit_after_restore` needs an earlier release |
| `backup` | 16 | 10 | 6 | 0 | `new_sdk_merge_on_old_node`, `old_command_mislabels_backup` and `old_sdk_retry_drops_children` need an earlier release |
| `stores` | 19 | 19 | 0 | 0 | |
| `sdk` | 7 | 7 | 0 | 0 | |
| `office` | 7 | 7 | 0 | 0 | `merge_exhausts_heap` and `feed_merge_exhausts_heap` need 11 GB |
| `access` | 19 | 19 | 0 | 0 | |
| `tree` | 4 | 4 | 0 | 0 | |
| `field` | 9 | 9 | 0 | 0 | |
| `cluster` | 3 | 3 | 0 | 0 | All but `restore_added_node` and the two `force_rejoin_*` |
| `history` | 2 | 2 | 0 | 0 | All but the two `stalled_link_*`, which ran with an earlier `office-requests.patch` that fetched the sequence during the stall |
| `known` | 3 | 2 | 1 | 0 | All but `force_rejoin_stale_replica`, `k5_lost_id_reused` and `seed_720006257_old_cursor` |

No script of `deployment`, `download`, `import`, `review`, `routing` or `verdicts` ran.

## Work that waits for a person

These scripts expect a resend to commit by itself, and still exit with 1. The [contract](../docs/concepts/validation.md#after-a-restore) says:
"Lost work commits as in its original order, or waits in the inbox."

| Script | What waits | The contract | What resolved it |
|---|---|---|---|
| `backup/same_value_edit_never_restored` | The second of two orders that set a field to the same value, even if they return in commit order | Rule 1: in a lost view the operations are replayed, and "neither the new value nor an ended node suffices" | `--consent` |
| `backup/later_commit_refuses_resend` | An order that expects a price, if the later price change returns first | Work that fails a guard waits with `BASE_LOST` | `--skip` of the `expect` |
| `backup/partial_scope_delete_never_restored` | An order with the delete of a partly carried subtree | Rule 1; [chosen deliberately](recovered-work.md#what-waits-that-030-committed) | `--consent` |
| `backup/referenced_merge_never_restored` | The merge of a referenced node, and the order behind it | The same | `--consent` to the merge. The order followed |
| `backup/reordered_max_lost` | A `set` whose later `max` returns first. Meanwhile the field keeps the backup's value | Rule 3: it conflicts with a successor | Not tried |
| `known/k5_lost_id_reused` | An order whose ID another subject took after the restore | [Security](../docs/operations/security.md): "the inbox gets a copy under another ID". 0.3.0 listed it nowhere | Not tried |

For the first four, `transactions bulk retry --reason BASE_LOST` resolved nothing. With `transactions retry` and the listed option, each script found the tree that it expects.

## Outdated setups

`access/k7_revoked_administrator`, `tree/pruning_out_of_memory` and `known/seed_720006257_old_cursor` pass only with `setup.patch`.

`overtaken_backup_loses_work` and `restored_copy_advances_horizon` first passed without testing their subject: `cluster start` now has an archive,
so their backups were copies. They also pass with `--archive none`.

`backup/failed_backup_advances_horizon` kills a node once the first page of transactions exists, and needs that backup to fail. The backup finished in 3 of 4 runs,
so the kill is probably too late. In one of those runs a variant restored that backup: the device resent only the two later orders, and all eight were there.
In the fourth run, which had no archive, the backup failed and the script passed. [A later review](restore-tests-review.md) gave it a trigger that does not race, and corrected the six.
