# A restore drops what no device holds (K9, K25)

Listed by a model's reading of the docs. Imports, JSON transactions, revocations, token endings and rules that follow the backup are gone after a restore.

## Why the restore cannot bring them back

A restore has two inputs: the backup, and the stores of the devices. Take two histories that differ only in one such change after the backup, with no
download between that change and the loss of the cluster. Both inputs are equal in the two, so every restore gives the same result, and it is wrong for one.
`RestoreGapScriptTest.revocationAfterTheBackupSurvives` is that case. It and `ruleAfterTheBackupSurvives` are expected to fail.

| Option | Why it is no fix |
|---|---|
| Devices upload what they had downloaded | It misses the case above. They carry parts of the tree, and only the rules for their own token |
| Devices carry a signed list of revocations | It misses the case above, and a revoked device that returns first is still accepted |
| A restore ends all tokens | It locks out every device whose work is to be resent. Leaving out `--keys-from` already does that for the cluster's own tokens |
| Each such change is first copied off the cluster | That works, and is a new feature: continuous archiving, with a second store that must be up for a commit |

## What is fixed

- The sender still holds its input. A repeated JSON request gets the same IDs, and an import can be run again. A feed consumer learns which records are unconfirmed.
- A pending order [accepts a price that is imported again](pending-copy-of-lost-price.md), and no resend [waits for an import](insert-behind-later-resend.md).
- `restore` now ends by naming what the operator must repeat. That is a reminder, so the known issues stay.

## Two leads that are harmless, by reading

**A backup copies rules and revocations from after its timestamp.** Each was in force in the old cluster, so the restore only loses less. `/.rules` can then
show an older version than the shards enforce; `rules set` numbers its version above both.

**The timestamp of an unsigned receipt has no upper bound.** It can only make another's resend of the same fact wait in the inbox, and needs the grant to write
that fact. The highest timestamp of the lost history would do the same. A bound would also fail honest receipts if the new cluster's clock is behind.
