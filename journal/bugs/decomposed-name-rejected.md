# The NFD form of a valid name was rejected

Script: `stores/decomposed_name_rejected`. Found by a model's testing of the stores area.

## Symptom

A path with 30 Hangul syllables, 90 bytes in NFC and 270 in NFD, gave `LIMIT_EXCEEDED` in both SDKs and
in `/v1/transact`.

## Cause

The limit was checked before normalization.

## Fix

A new name is checked in NFC. A name in a path that is too long to be stored as written stands for its
NFC form. In the opposite case, where only the NFC form is too long, that spelling is left out of
subscriptions and grants.

## Cost

None is expected. It was not measured.

## Test

"the limit of a name applies to its NFC form" in `conformance/local-view.json`, which both SDKs run.
