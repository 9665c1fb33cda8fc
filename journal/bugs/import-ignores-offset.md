# A region overrode an explicit offset

Script: `tools/import_ignores_offset`. Found by a model's testing of the tools area.

**How it showed.** `2026-10-25T02:30:00+01:00[Europe/Paris]` was stored with +02:00.

**Cause.** `TemporalQueries.zone` prefers the region.

**Fix.** The offset comes first.

**Cost.** None is known.

**Test.** `ColumnTypeTest.convertsCell`.
