# An SDK's retry overwrote a value that nobody had reported

`sdk/retry_overwrites_later_value`, found by a model's testing of the SDK area.

## How it showed

Value B refused a `set`. The office then committed C. The preview was empty, and the retry overwrote C.

## Cause

The SDKs took a retry as consent for the operation that the refusal named, whatever it would overwrite. No verdict told them the value.

## Fix

A refusal has the `found_value`, and `Replayer` consents only while the view displays it. The inbox uses the same code in place of its
own trial on the refusal's snapshot. The value is left out if only recorded grants allowed the edit, and in a feed with a path.

Replaying the edit with the found value as its observation would also serve a field that the device does not carry. It was not built,
because a replayed operation would then no longer be a copy of an earlier attempt's, which the checker relies on.

## Cost

A refusal grows by up to 1 KiB. A longer value, an uncarried field and a refusal of an earlier release need an explicit consent. Speed was not measured.

## Test

The vectors "a retry overwrites no later value…" and "…no later parent…" of `conformance/repair.json`, and
`RetryConsentTest.reportsNoFoundValueToATokenThatMayNoLongerReadIt`.
