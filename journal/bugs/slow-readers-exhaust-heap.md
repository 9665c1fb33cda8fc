# Pages for slow readers exhausted the heap

`core/slow_readers_exhaust_heap`. Found by a model's testing of the core area, and by reading.

## How it showed

With the default heap, a node exited after about 1,400 slow first syncs, or 570 whose pages held photos, or 250
stalled pages of `/v1/read`.

## Cause

Admission counted a download's request, but not the pages that waited for its reader. Replies in one message were
not counted at all.

## Fix

Buffers above 256 KiB, and such replies above 32 KiB, share three eighths of the request memory. A download that
finds no room drops the round, and continues in pages of 32 KiB. If a large value does not fit even then, it gets
`OVERLOADED` and resumes later, as does a read.

[A later fix](stalled-downloads-exceed-budget.md) counts buffers from 64 KiB.

## Cost

While the buffers are full, downloads take more rounds and share fewer pages, and large values wait. Speed was not
measured.

## Test

`StalledReaderTest`.
