# A query's UTF-8 was read as Latin-1

Script: `review/query_utf8_read_as_latin1`. Found by a model's review of the HTTP layer.

**How it showed.** curl sends `/v1/feed?path=/Köln` without percent-encoding. The reply had no events and a cursor past the order.

**Cause.** Netty gives one character for each byte of the request line. Percent-encoded bytes that were not UTF-8 became U+FFFD.

**Fix.** `JsonParameters` takes each value as bytes, and decodes them strictly as UTF-8. Anything else is `MALFORMED`.

**The same mistake.** An unpaired surrogate in a JSON string became `?`, so two idempotency keys could share one transaction.
`Arguments` now rejects it in every string.

**Cost.** None in format or protocol.

**Test.** `TextEncodingTest`.
