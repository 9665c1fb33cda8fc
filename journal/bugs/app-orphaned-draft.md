# A draft vanished with its account

P6. Found by a model's testing of the web pages in Chromium.

## Symptom

After the office deleted the account, its draft was unreachable, under "All your work is committed".

## Cause

Only the account's page read its drafts.

## Fix

The outbox lists drafts without an account, and counts them as needing attention. An order or note can move to another
account.

## Cost

Each draft has a second `localStorage` key. Drafts of 0.2.0 open without it.

## Test

"a draft outlasts its account, and reports a changed price" in `app.test.ts`.
