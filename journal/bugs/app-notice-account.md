# A notice named the closed account

P4. Found by a model's testing of the web pages in Chromium.

## Symptom

After the office redirected an order, the notice said "Committed" for the old account, without the hold and the
backorder.

## Cause

The notice described the failed attempt. A resolution does not carry the retry's operations.

## Fix

All attempts share the ID of the order or note, so the notice reads its account from the replica, and for the office's
retry also its lines, hold and backorders. If the replica lacks the node, the notice does not claim a commit. Nor does that of a phone
or contact edit whose account lacks the value. A redirected edit has no node of its own, so its account comes from the redirects of the resolution.

## Cost

None is expected. It was not measured.

## Test

"the notice of a redirected order names its account, hold and backorder", "a retry that skips every operation is not
shown as committed" and "the notice of a redirected edit names its new account" in `app.test.ts`.
