# The procedure for renaming a field overwrote a newer value

`tools/rename_procedure_overwrites_edit`, found by a model's testing of the tools area.

## How it showed

An updated app wrote the new field. The documented migration then replaced that value with the old field's.

## Cause

The procedure guarded only the old field.

## Fix

It also expects the new field to be absent, and otherwise only removes the old one.

## Cost

None.

## Test

The product did not change, so the repository has no new test. The script passes with the new procedure.
