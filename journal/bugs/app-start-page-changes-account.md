# A download replaced the account on the app's start page

Found by a model's testing of the clients, with `app_start_page_changes_account.mjs`.

## Symptom

While the rep typed a note, an account arrived that sorted earlier. The page switched to it, and dropped further keystrokes.

## Cause

Each render of the empty route took `accounts[0]`.

## Fix

The start page keeps its account for as long as that is on the tablet.

## Cost

None is expected. It was not measured.

## Test

"the start page keeps its account and draft when an earlier account arrives" in `unsent-work.test.ts`.

A second model's testing reran the script, and in Chromium renamed and deleted the shown account, left the page and reloaded it. No draft was lost.
