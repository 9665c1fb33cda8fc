# A large resume token blocked uploads and the download

Script: `download/resume_token_blocks_upload`. Found by a model's testing of the download area.

## Symptom

With a stored token of 57 kB and connections that dropped after 8 kB, no order got its verdict, and the
download never ended.

## Cause

Every request carried the token, and nothing discarded it.

## Fix

A request without a download has no token. Transactions are sent without the download if the token
exceeds the batch size. When pages shrink to their minimum, a token above 4 KiB is discarded, and the
download starts again.

## Cost

That restart loses the staged pages, at most once for each download.

## Test

`WeakLinkTest`.
