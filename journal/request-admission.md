# Admission: bound parsed objects, not only bytes

## Problem

A node has 2 GB of heap, and any device with a token can send a body of 32 MiB. A limit on bytes
looked sufficient. It is not: 32 MiB of empty transactions (two bytes each) compress to 3,083 bytes
of zstd, and parsed into 16.8 million objects that held 1,221 MiB. Two such requests end the node.

## Options

Measured on a shared 32-core machine with a load average of 50 to 85, so the times are upper bounds.
The request has 200 inserts: 16,783 bytes, 3,735 compressed, 3,040 objects.

| Option | Result |
|---|---|
| Reserve 40 times the size of each body | Not built: a legitimate 16 MiB repricing would never be admitted |
| Count objects in a pass before parsing, through protobuf descriptors | 52, 58 and 64 µs a request; 31% of the HTTP layer's Java samples |
| The same pass with one table of tags for each type (chosen) | 36, 40 and 46 µs, alternating with the above. Parsing itself took 73 to 177 µs |

The pass refuses a body with more than 6 million objects, and reserves 56 bytes for each of the
others in a budget that all requests share.

With the descriptor pass and a service that only returns 64 KiB, `wrk` with 64 connections got
6,200 to 7,700 syncs/s from one node pinned to 4 shared cores, at 237 to 306 µs of CPU each, after
one warm-up run. With TLS it got 6,000 to 6,800, at 285 to 377 µs. Most Java samples were in
protobuf parsing, so the next gain is to forward transactions without decoding them.

## Wrong guesses

- The first estimate was 48 bytes for an object. An empty transaction takes 76, so the budget can
  still be exceeded by a factor of 1.4.
- The table was expected to make the pass almost free. It saved about 30%.
- JSON was first counted by its punctuation. A test then showed that protobuf's JSON parser accepts
  two concatenated requests and drops the second. The pass now uses Jackson's streaming parser,
  which rejects that, repeated keys and deep nesting.

## Slow readers and connections

A sync held its permit and its memory until the last byte of its download, so 2,048 readers that
stall for a minute, or are merely slow, kept every upload out. These options were compared by reasoning.

| Option | Judgment |
|---|---|
| Abort the reader that has stalled longest | Does nothing against slow readers, or aborts them before a page ends |
| Release the permit when a write blocks | The download's first page is then already in memory, with no bound |
| Separate permits for the two phases, and half of the memory for downloads | Chosen. A sync that cannot download still gets its verdicts |

At the connection limit, refusing new connections would let clients without a token keep every device
out. The node closes the longest idle one instead, which an HTTP client must expect anyway.

## The cost of a subject

One token with 48 connections stayed below the limits on requests, and delayed all other syncs. A request's cost is known only at its end, so it starts with
the cost of its subject's recent ones as a deposit, and waits before its body is read if the budget is used up.

One run of 50 syncs/s on 8 cores of a busy machine, without TLS, with floods of 12 s. Administrators are exempt, so theirs shows the state before.

| The others' p99, ms; 20 to 29 without a flood | Uploads of 4,000 inserts | Reads of 100,000 prices |
|---|---|---|
| An administrator's flood | 675 | 111 |
| First version: cost is heap, and one request always runs | 359 | 89 |

The final version, in one more run on 12 cores, gave 76 and 65 ms, against 135 and 44 in its two periods without a flood. The flood got 69 uploads in place of 876.

- Heap understates an upload, so an operation now counts 2 KiB. One upload at a time on each node also keeps a shard busy, so waiting requests are paced.
- The second version paced as soon as any other subject was active. That held a bulk load with 12 connections to 5,000 operations a second on idle nodes. It now takes more than 8 subjects.
- A client with one request at a time is never delayed, so that a feed consumer keeps up. A flood of that kind is not limited.
