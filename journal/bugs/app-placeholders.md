# The pages offered to retry a placeholder

Found by reading.

## Symptom

The app called a damaged entry "Discarding a change". Both pages offered a retry that cannot succeed.

## Cause

The pages predate placeholders.

## Fix

Both say what is missing, and offer only to discard or dismiss it. `console.test.ts` has "offers no retry of a
placeholder".

## Cost

None is expected. It was not measured.

## Test

"a damaged entry is reported, and can only be discarded", "a note above a proxy's size limit stays readable, and cannot
be sent again" in `app.test.ts`.
