# Zone abbreviations gave wrong offsets

Script: `field/import_zone_abbreviation`. Found by a model's testing of the field area.

**How it showed.** `BST`, `IST`, `EST` and others were stored with another offset, in 7 of 10 rows.

**Cause.** The JDK reads an abbreviation as some region.

**Fix.** Under a pattern with a zone name, only UTC, GMT, an offset or a region ID is valid. A time that the
region has twice, or skips, is a bad row too.

**Cost.** Abbreviations that happened to work, such as `CEST`, are refused.

**Test.** `ColumnTypeTest`.
