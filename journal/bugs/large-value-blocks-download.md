# One large value stopped a download on a lossy link

Found by a model's testing of the download area, without a script.

## Symptom

If each connection dropped after 50 kB, a value of 200 kB was never downloaded, and nothing after it.

## Cause

A download resumed only between chunks, and a chunk holds whole values.

## Fix

Once its pages are smallest, a device asks for large chunks in parts, and lists the prefixes that it has
by their chunks' digests. Any node that produces the same chunk leaves that prefix out. The parts are
kept in memory, so one sync's timeout must cover the largest chunk.

## Cost

The request field `received_parts` and the frame `chunk_part`. A node hashes each chunk that it divides.
It was not measured.

## Test

`WeakLinkTest`, and "downloads a value that is larger than what one connection carries" in
`weak-link.test.ts`.
