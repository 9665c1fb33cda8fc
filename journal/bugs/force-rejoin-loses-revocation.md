# Shards disagreed on revocations and rules after a forced rejoin

Found by a model's reading of the recovery fixes.

## How it showed

In the simulation, an overridden shard lacked a revocation, a token ending and the rules that the other shards had.

## Cause

Each shard logs its own copy of these, and the override rolled one copy back.

## Fix

Before it serves, the shard adopts all token endings, the newest rules, and the revocations of the shards that are not
recovering. A reinstatement leaves no record, so if all shards are recovering, a subject that any of them has revoked
stays revoked.

A later reading suspected that this can drop a revocation. It drops one only if no shard outside the recovery has it. An acknowledged
revocation was on all shards, and the first shard to finish adopts the copies of all others. So only one that had failed can go. No run tested that.

## Cost

One more request to every shard after an override. Speed was not measured.

## Test

`ForcedRejoinScriptTest.adoptsTheRevocationsTokenEndingsAndRulesOfTheOtherShards`.
