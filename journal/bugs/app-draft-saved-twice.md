# Two tabs placed one draft twice

P8. Found by a model's testing of the web pages in Chromium.

## Symptom

Place order in two tabs within 20 ms made two orders. Notes had the same fault.

## Cause

Each tab drew the order number when it saved.

## Fix

Each edit of a draft draws the number. The transaction, which runs under the store's lock, saves nothing if the account
has an entry with it. A draft of 0.2.0 gets its number when it is first shown.

## Cost

A new note has its number as its name. A save reads the account's orders or notes, which was not measured.

## Test

"two tabs save one draft once" in `app.test.ts`.
