# A waiting sync selected the former subject again

Script: `stores/waiting_sync_restores_former_subject`. Found by a model's testing of the stores area.

## Symptom

After rep-2 had signed in, the device returned to rep-1's replica, and rep-2's offline order committed as
rep-1.

## Cause

A sync read its token, waited for the sync lock, and then selected that token's subject. By reading, Java
had the same race between threads, and its automatic retries selected the sync's subject without an
event.

## Fix

Both SDKs number each request for a token, and a token never replaces the subject of a later one. A
TypeScript sync then asks for a token again. In Java the sync, save or retry goes to its own subject's
store, and the device keeps showing the other.

## Cost

None is expected. It was not measured.

## Test

`SubjectSelectionTest`, and "a sync that waited with a former subject's token" in `store-access.test.ts`.
