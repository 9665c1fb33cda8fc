# Recovering a lost majority

## Problem

`force-rejoin` let one shard continue from an earlier log. Its lost decisions had effects on other shards, which later commits had read,
and its lost finishes belonged to commits that the others kept. A repair of about 1,900 lines searched for those parts. It could only report most of
them as `PARTLY_LOST`, and it caused over 20 bug files (`force-rejoin-*`, `completion-*`, `*-override-*`) and seven known issues.

## Options

| Option | Result |
|---|---|
| Keep repairing the one shard | Each fix had exposed another case. A surviving effect cannot be undone once others have read it |
| Rewind all shards in place | Needs a second mechanism that deletes versions, indexes and checkpoints |
| Keep the Raft override, put the cluster into a final state, and take a backup through its leaders | The first design. It keeps the ranges of terms, the override IDs, the copies for lost splits and their two known issues. It also needs replacement nodes, and an override for each shard and for the metadata group |
| Read stopped nodes' directories offline | One run on each machine, and a merge of their results |
| With an archive, a plain restore. Without, halt the nodes and read the replicas directly | Chosen |

With an archive, nothing is left for an override to do. Shards with a leader upload their segments by themselves, and those are the tail. The
lost shard's survivor has at most the last second more, which devices resend.

Without one, a replica's store is a committed prefix, and `PageReader` needs only a store. So `cluster salvage` needs no election, and the
override left Raft entirely. The deletion removed 3,020 lines of the product. Salvage and the replay added about 1,100.

The command has a new name because its effect is final. A script that ran `force-rejoin` to get a shard back would have stopped its cluster for good.

## The cut

The repair took the survivor's clock minus 60 s, because an attempt draws its timestamps before its evaluation. A model's stress test saw one upload stall others for 109 s,
and a commit below the cut whose verdict is lost would be applied twice. So each entry with counters now carries a *closed* timestamp: the
lowest of the leader's clock, the logged clock or ceiling, and the first timestamp of any undecided attempt. It costs 9 bytes and no further entry. The
ceiling alone is no bound, since its own leader issues timestamps below it. A participant's attempts are covered by their prepare records. Without those, `LostMajorityScenarioTest` fails, for example at seed 39.

Choosing the cut from the surviving data alone does not work. A commit with its home and all effects on the lost shard leaves no trace, and its device does not resend below the cut.

A follower learns of a commit up to 100 ms after its leader has acknowledged it. So the decisions in the unapplied end of the log are part of the tail. They are read, not applied,
because that end can be a deposed leader's, whose closed timestamps are not valid. Such a decision can have been refused in the lost history, as under the override. Its
device's retry then gets `ALREADY_RESOLVED`.

## The tail

Copying the tail's effects would be faster, but they were computed from lost state. Each chunk is uploaded again instead, so it stays whole. Chunks go one at a time,
in the order of their last verdicts. A chunk now stores its upload's grants once. Administrator's grants would have selected other rules, and shown hidden conflicts to the author.

Wrong guess: a tail commit that was itself recovered work first claimed its latest timestamp, because its first one made earlier tail commits its successors.
Seed 2687 of `LostMajorityScenarioTest` then left ten orders to a person: the resent insert of their products had become their successor. It now keeps its origin, and
the exact order has no successors. Each half has a script that fails without it.

A first version refused keys without any replica unless a backup was given. A reproduction script had a survivor whose log held commits that it had not applied yet. While nothing is pruned, the empty tree is a valid cut.

Seed 946 showed a limit of the [rule for recovered work](../docs/concepts/validation.md#after-a-restore), and the test accepts it. If work has waited after one restore, and a second
loss takes the server's retry of it, the work is in the inbox with `FAILED_BEFORE_RESTORE`.

## Stores of 0.3.0

Verdicts, placeholders and epochs stay readable. A shard whose repair is unfinished serves nothing, and its salvage cuts at the repair's own timestamp. Both cases were run once
with real 0.3.0 nodes: the six `PARTLY_LOST` entries were listed, and the salvage kept two whole orders of six, those whose home had survived. Nothing tolerates an edge that an
old override has broken any more, so an operation that meets one fails its upload.

## Vouching

One dead node and one clean reboot stopped three nodes, because a reboot looks like an old disk.

| Option | Result |
|---|---|
| Record the clean stop with all peers, and let any one vouch | Unsafe. The node restarts with A while C is cut off, commits, and returns from a copy to C |
| The same, but a restart first revokes the record at every peer | Every restart then needs all nodes |
| One voucher for the whole node | Unsafe. A run on another disk knows nothing of it, and joins groups that the issuer is not in |
| Vouch whenever a peer is silent, which also covers power loss | If C dies and A returns, the node could not talk to A. That sequence works today |
| For each group, at a clean stop, and only if the group has no majority without the replica | Chosen. `VoucherHolder` has the argument |

The price cannot be avoided. If either peer could restart the disk alone, two copies could each find one. So a replica with vouchers needs an issuer's answer even
if its marker matches. A node that dies during another's reboot also still stops the shard, because that stop stored no voucher.

The issuer chooses the ID, and watches from before the replica stores it. With an ID from the replica, a delayed request could install the voucher again after a later run.

`RandomRebootsTest` passed 60,000 seeds. Each weakened rule ran on up to 20,000:

| Weakened rule | Result |
|---|---|
| A matching marker suffices | Fails, for example at seed 7252 |
| The issuer ignores entries and acks of other members | Fails, at 1718 |
| One of two issuers suffices | Fails, at 13310 |
| The ID is not compared | Fails, at 5218 |
| A voucher works for a second round | Passes, because the stamps usually expose the copy too. `VoucherTest` drops them, and then fails |
| Another rejoin request does not revoke it | Passes, presumably for the same reason |
| The voters may change | Passes. A new voter's acks already end the voucher, so the check only shortens the argument |
| Issuers that are a majority by themselves | Passes. The rule forbids them because they can admit another disk without an outsider |

An earlier run of the unchanged rule timed out at seed 22151, without any voucher. A new voter had not yet saved its catch-up when the old disk returned, so the group rightly waited for two
incomplete replicas. The scenario now accepts that end after a move.

## Founding, tokens and clocks

[Founding](bugs/k1-removed-nodes-found-again.md) is now a command, which replaces the delay of 5 s and the removal notices. A local cluster still founds itself, since its `used-*` files lie beside its data.

`cluster found` and `cluster salvage` always need `cluster.key`, because [an isolated node can have missed an ending](bugs/isolated-node-accepts-ended-token.md). The status, the overview and the metrics
still accept a token alone. Requiring the key there would blind the console and Prometheus in exactly the outage that they should show.

A step of the clocks during a full stop gives the same readings as downtime, so the nodes only report where their continuous knowledge of the time begins.
The other schedule exposed a race in `CorrectionPlanner`: a leader logged a step back and died, and its successor began the correction below the step, where the clocks' return did not remove it.
