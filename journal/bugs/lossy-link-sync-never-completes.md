# A sync on a lossy link never completed

Script: `download/lossy_link_sync_never_completes`. Found by a model's testing of the download area.

## Symptom

With 2,000 accounts in partitions of their own, and connections that dropped after 16 kB, each sync ran
until its timeout although nothing had changed.

## Cause

Work without output counted toward a page. With small pages, a download without changes was dozens of
resume tokens, and was always dropped. A resumed download needs another one after it.

## Fix

A page without a chunk is sent only after the work of a full-size page.

## What failed

Accepting a resumed download that the same sync had begun was rejected on paper. A resumed scan does not
probe a shard that it newly reaches, so it can miss an acknowledged commit.

## Cost

None is expected. It was not measured.

## Test

"a download without changes has no resume token" in `weak-link.test.ts`.
