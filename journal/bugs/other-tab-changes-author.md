# A reloaded tab got another tab's subject

Script: `stores/other_tab_changes_author`. Found by a model's testing of the stores area.

## Symptom

After rep-2 had signed in with a second tab, rep-1's tab reloaded offline and showed rep-2's replica.
rep-1's next order committed as rep-2.

## Cause

The last subject was recorded only when a tab changed its own subject.

## Fix

Every open, change and explicit sync records its subject. An automatic sync does not, because a forgotten
tab would otherwise take the device from its user.

## Cost

One more read for each change of a subject other than the first. It was not measured.

## Test

"a tab without a token gets the subject that saved last" in `browser.test.ts`.
