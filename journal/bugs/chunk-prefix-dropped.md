# A repeated download assembled a chunk without its prefix

Found by a model's review of the device stores.

## Symptom

After a cache reset in the middle of a large chunk, the next download was corrupt and had to be repeated.

## Cause

A node omits a listed prefix wherever the chunk occurs in its reply. Both SDKs dropped their prefixes at the
reply's first resume token.

## Fix

The prefixes that a request lists are kept until the next request.

## Cost

None.

## Test

`WeakLinkTest` in `client`, and `weak-link.test.ts`.
