# A search by author omitted the office's committed retry

`clients/author_filter_omits_office_retry`, found by a model's testing of the office and clients areas.

## How it showed

`/v1/transactions?author=REP` listed the refusal, but not the commit whose `author` is that rep.

## Cause

The index had only the uploader.

## Fix

A committed retry is also indexed under its first attempt's author. Retries that an earlier release committed are not indexed again.

## Cost

One more key for each such retry; speed was not measured.

## Test

`InboxRetryTest.findsCommittedRetryByItsAuthor`.
