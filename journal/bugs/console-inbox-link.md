# The link to the inbox found nothing

C5. Found by a model's testing of the web pages in Chromium.

## Symptom

The link of a refused office retry searched for the administrator's work.

## Cause

The inbox lists work under the author of its first attempt.

## Fix

The link uses that author.

## Cost

None is expected. It was not measured.

## Test

"links from a refused retry of the office to the waiting entry" in `console.test.ts`.
