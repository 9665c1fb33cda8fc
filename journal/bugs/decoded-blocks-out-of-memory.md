# Reading headers retained all inserted values

`tree/decoded_blocks_out_of_memory`. Found by a model's testing of the tree area.

## How it showed

A device set one flag on each of 250 notes whose children held photos of 1 MB. Two of three nodes exited with
`OutOfMemoryError`.

## Cause

A header is stored in the block of its insert, with the inserted fields. `PartitionReader` kept 8,192 decompressed
blocks, whatever their size.

## Fix

`DecodedBlocks` holds at most 8 MiB. The headers of a block above 64 KiB are cached without its fields, so that a
walk to an ancestor does not decompress it again.

By reading, the same mistake was in three more places. A scan counted only the
compressed size of shared pages. A download's page took a relative write's value at the watermark, which can be far
larger than its record. The sources of copy rules were prefetched and cached by count.

## Cost

Speed was not measured.

## Test

`SmallHeapTest`. `ScanTest` and `SourceCacheTest` cover the three other places. With each bound removed, a page of 16 KiB held
20 MB in both ways, one load cached 20 of 20 photos, and the cache kept 160 of 160.
