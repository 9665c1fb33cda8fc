# A resend overwrites a pending edit that had seen it

Found by a model's testing of the restore fixes, with real processes. It is open.

## How it showed

After a backup, two devices set a flag to true and back to false. A third saw both, and set it to true while offline.
After a restore the third returned first. All three committed, the inbox was empty, and the flag was false.

## Cause

Pending work has no receipt, so it is unrelated to the resends that its view had shown. The second resend finds the value
that it had observed, and overwrites it.

## Options

Neither was built. Counting the pending write as possibly later sends acknowledged orders to the inbox whenever both set a
field to the same value. Counting it as later gives the right value, but lets an unsigned base supersede another's resend.
That needs a signed watermark in each transaction.

## Test

`RestoreGapScriptTest.resendDoesNotOverwriteAPendingEditThatHadSeenIt` is expected to fail.
