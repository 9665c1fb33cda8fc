# Rules read stale ancestors (K8)

Script: `access/k8_stale_ancestor_bypasses_seal`. Found by a model's testing of the access area.

## Symptom

An offline edit committed in a sealed archive, after an ancestor on another shard had moved there.

## Cause

Rules took ancestors from a cache that only had to be as new as the base and the rules.

## Fix

Rules read every ancestor under a shared lock on its partition. The cache only predicts the path, so that one round locks all of it.
That also ends the access area's lead that a read at the rules' timestamp could wait for its own attempt: the current path is no longer read there.

We rejected a read at the commit timestamp without locks. It would wait for every writer of the partition, and two uploads could wait for each other.

## Cost

An upload to which rules apply takes a second round, and each ancestor's shard logs it. It waits while an ancestor moves. If such a shard is down, it locks
the edge on the parent's shard instead, and waits if that is not possible. The throughput was not measured.

## Test

`CurrentPathScriptTest.sealHoldsAfterAncestorMovedIntoIt`.
