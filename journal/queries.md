# Queries on a device

## Problem

Both SDKs could only list all children of a node, which decodes each of them. With 100,000 products that took 0.5 to 0.9 s where the
problem was reported, and 1.4 to 2.0 s in Chromium on the machines below. The goals were 16 ms for a query, and 0.5 s for the start-up.

All figures are from `npm run bench-queries` and `QueryBenchmark`, on AMD EPYC virtual machines whose speed varied by about half between runs.

## The interface

| Option | Judgment |
|---|---|
| SQL, or a predicate function | The browser has no SQLite, and a function cannot use an index |
| Indexes that the app declares | One more call, and a state in which a query has none |
| One query shape, whose first use builds its index (chosen) | That first query blocks for about a second |
| `Intl.Collator` and `java.text.Collator` | They differ between the platforms, and do not search. Both SDKs fold text by one short rule instead |

## The index

| Design | Slowest search, ms | Start-up, ms |
|---|---|---|
| Java: a SQLite row for each child, searched with `instr`. Tried in a script | 32–34 | |
| Java: a sorted list of objects, stored as one blob | 11–29 | 686–1,035, of which about 270 for the index |
| **Java: two packed strings, stored as one blob** | 7–10 | 672–824, of which about 160 |
| TypeScript: a sorted array of objects. On a busy machine | 134–225 | 1,207–1,545 |
| TypeScript: one string for the search, and ASCII decoded without `TextDecoder` | 3–5 | 803–1,321 |
| The same, stored beside the chunk log | 3–4 | 493–632 |
| **The same, with decompressed chunks** | 3–5 | 353–537 |

The last two rows alternated on one machine, with ten runs each. Their medians are 563 and 459 ms. Decompressed chunks cost 12 MB more disk for
these products, which is the size that the log reached anyway at its first compaction. `experiments/compressed-chunk-log` restores the other.

Queries meet their goal in both SDKs. Chromium's start-up meets it in eight of ten runs. Java's **misses** it in a new JVM: 0.5 to 0.6 s
pass before the store is open, in the loading of classes and of SQLite, whatever the store holds.

On 8 cores at a load average of 17 to 20, Chromium's queries took up to 8 ms and its start-up 524 to 737 ms. Java's took up to 22 ms, and 753 to 835 ms.

A word index was not built. It would not find text inside a word, and a scan of one string of 4 MB is already at the speed of memory.

## Keeping it right

In Java, triggers record the changed children in the download's own transaction, and loading applies them to the blob. In TypeScript, the
stored record names a position in the chunk log, and opening applies the later chunks. So a crash before the index is written changes no result.
Pending work is never indexed: each query merges it in.

## Wrong guesses

- A search of 100,000 strings in memory was expected to take 3 ms. In Chromium it took 45 ms, and up to 225 ms the first time, probably for
  flattening concatenated strings and for cache misses.
- Building the index at each start was expected to fit into the start-up. It was half of it. `TextDecoder` alone took 1.3 µs for each call.
