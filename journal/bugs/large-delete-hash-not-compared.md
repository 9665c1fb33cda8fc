# The hash of a delete of over 32 MiB of texts was not compared

Found by a model's review of the [fix for large facts](fact-reply-exceeds-message-limit.md), which caused it.

## How it showed

A rep deleted an account with 35 photos of 1 MB. The office had replaced one photo and put it back. The delete was refused with `UNSEEN_CHANGE`.

No data could be lost. A delete commits by its hash or by the proof from history, so a missing comparison only adds refusals. A retry or a resend with
a lost view has no such proof, and never committed without consent.

## Cause

The hash covered the texts themselves, and a commit loads at most 32 MiB of them for it.

## Fix

Above 8 Mi code units of texts, both SDKs hash each text's hash in its place. The server has those in its digests, and loads no text.
It accepts either form, so the two sides need not measure a text alike. Receipts use the same rule.

Abbreviating always would need one form less. It was rejected, because each small delete would compute a SHA-256 for every text field.
Hashing the texts over several rounds was rejected too: an evaluation is a pure function of facts that it holds in memory.

## What remains

The hash of SDK 0.2.0 has whole texts, and is compared up to 32 MiB of them. Above that, a changed subtree needs consent.

## Cost

A hash that differs is computed up to three times, not twice. Speed was not measured.

## Test

`LargeFactsTest.deleteOfOver32MibOfTextsIsJudgedByItsHash`, `web/sdk/test/large-delete.test.ts`, and two vectors in `conformance/hashes.json`, whose hashes
were computed from the contract without the SDKs. Both tests and the abbreviated vector fail if the SDKs do not abbreviate.

`hashOfWholeTextsIsComparedAbove32Mib` is expected to fail: with 35 photos the delete is refused with `UNSEEN_CHANGE`. Its control has 10 photos, and passes.
