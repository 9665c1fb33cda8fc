# Devices continue after a restore

## Problem

After a restore, each device dropped its cursor, uploaded all that it retained, and downloaded its whole scope. With a backup that was a day old, nearly every cursor was lost anyway. With the
archive, the cut is seconds old, and the same procedure would give 30,000 tablets a first sync for the loss of a few.

## Decision

`EPOCH_CHANGED` carries the cut of the request's epoch. The device resends from its first verdict above the cut, and keeps a cursor at or below it. The server accepts a cursor of any epoch whose
snapshot it shares. It drops the cursor's shard IDs, because the restored cluster can have other shards, and its registration, because the record of the pin can be lost.

In `RestoreContinuationTest`, the scope has 100 kB that do not compress. The device below the cut uploads one of its two transactions and downloads under 10 kB. The one above it downloads everything.
Nothing was measured at scale.

Three cases make a verdict at or below the cut part of the resend:

| Case | Why |
|---|---|
| A second restore interrupts a resend | The new cut is in the history of the second epoch, which lacks what was not resent yet. So the resend starts at the lower of the two positions |
| The office resolved a refusal above the cut | The refusal is open again. The store keeps the newest timestamp of a reported resolution, and resends its resolved failures if that is above the cut |
| The cluster does not know the epoch | The cut is 0 |

## Options

| Option | Why not |
|---|---|
| Resend from the first retained failure, without a stored timestamp | Each device that had a refusal since the second-last base would resend all later work |
| List all retained failures as unresolved again, until the server repeats their resolutions | The app would show old refusals, and repeat its notices |
| Send the outbox sequence in the claim | The order of a store's verdicts already gives it |
| Replace the waiting verdict when the server's retry commits | The device treats that retry like the office's, and needs no second mechanism. The Java SDK got a resolution listener instead |

## What went wrong

- `ALREADY_RESOLVED` on a retry's first operation meant that someone else had resolved the work, so the SDKs dropped it. A resent retry that undoes a dismissal has the same failure, and waits. It now stays listed.
- The automatic retries had a side effect: they told a device that had retried another store's work when that work was resolved. Without them, a script of the checker showed a clerk's waiting retry
  listed for ever, if the first attempt was on another shard. The node of the sync now asks that shard, for up to 100 first attempts.
- A failed amendment was the latest attempt, so each further retry would have repeated the amendment. The SDKs now list the attempt that waits.
- The cut is the first 64-bit field of an error. TypeScript's errors held that message in an enumerable property, so `JSON.stringify` of any server error threw on its bigint. A browser test showed it
  only indirectly: Chromium could not return the rejection, and the call seemed to resolve. The property is private now.
