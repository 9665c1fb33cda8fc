# Work was shown as both refused and committed

K49. Found by reading, and by a test that failed now and then.

## Symptom

The office's retry appeared beside "was not applied", and a reload could show two cards.

## Cause

A download can precede the resolution, and the app looked only for orders, in their first account. A notice is stored
before its refusal is removed.

## Fix

A refusal is hidden once the replica has its order or note, in any account. A notice is hidden while its refusal is
listed. A phone or contact edit has no node of its own, so its refusal stays until the resolution arrives. If its
account has the entered value, the banner says so, and not "was not applied".

## Cost

None is expected. It was not measured.

## Test

"work has one card after a reload between its notice and its removal", "a refused edit whose value has been downloaded
is not called unapplied" in `app.test.ts`.
