# A search missed Arabic and Hebrew titles with marks

Script: `reports/search_arabic_hebrew_marks`. Found by a model, testing the area reports.

## Symptom

A search without hamza, vowel marks or points did not find the titles that had them, although the manual says that it ignores accents.

## Cause

Both SDKs removed only U+0300 to U+036F from the decomposed text.

## Fix

They also remove the nonspacing marks of the Hebrew and Arabic blocks, and the tatweel. Removing all marks would merge different Thai, Indic and Japanese words.

## Cost

Stored indexes and totals have folded text, so each is built again at its first query after the upgrade. It was not measured.

## Test

The queries on the field `local` in `conformance/queries.json`, which both SDKs run.
