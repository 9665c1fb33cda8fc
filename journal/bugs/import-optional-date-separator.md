# A date pattern with optional separators rejected valid cells

Found by a model's testing of the fix in `import-refuses-unpadded-date.md`.

**How it showed.** `date:dd[/]MM[/]yyyy` rejected `02012024`, which 0.2.0 read.

**Cause.** `dd` became `d`, which consumes all digits.

**Fix.** A field keeps its width if the next one can follow without a separator.

**Cost.** None is known.

**Test.** `ColumnTypeTest`.
