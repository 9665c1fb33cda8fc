# A guard retained a device's whole outbox

`core/long_chain_exhausts_heap`. Found by reading, and by a model's testing of the core area.

## How it showed

A conflicting edit behind 1,200 notes of 1 MB ended two leaders, and stayed pending.

## Cause

`Chain` kept each predecessor above the base with its decompressed payload.

## Fix

No guard reads their values, so the chain keeps a copy with only names, IDs and live references.

## Cost

Each predecessor is still decompressed, and the memory still grows with the number of their operations. Speed was
not measured.

## Test

`SmallHeapTest`.
