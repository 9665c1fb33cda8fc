# The removal of a renamed field committed and removed nothing

`access/renamed_field_drops_removal`, found by a model's testing of the access area.

## How it showed

A rep removed `consent` offline, and the office renamed it to `mailConsent`. The removal committed, and `mailConsent` stayed true.

## Cause

Every token could remove a renamed field, although only the migration needs that. A retry kept the old name of a removal.

## Fix

It is a violation, unless an administrator removes a value that is still there, or had observed none. A retry renames a removal only if its
[verdict lists that field](renamed-field-retry.md). Renaming every removal was rejected: the retry of a migration would remove the migrated value.

## Cost

A migration needs the administrator role, as its `expect` always did. Speed was not measured.

## Test

`RulesTest.offlineRemovalOfARenamedFieldWaitsInTheInbox`, and "only an administrator removes a renamed field" in `conformance/rules.json`.
