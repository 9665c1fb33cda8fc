# Invisible characters made other keys

Script: `field/import_invisible_characters`. Found by a model's testing of the field area.

**How it showed.** A repeated header with a byte order mark became a node, and a key with a no-break space
became a second node.

**Cause.** `String.strip` removes neither.

**Fix.** `Cells.stripWhitespace` also removes no-break and zero-width spaces and the mark, in keys, headers,
null values and typed cells.

**Cost.** `--update` no longer matches a node that 0.2.0 named with such a character.

**Test.** `ImportInputTest.stripsInvisibleCharactersAroundKeysAndHeaders`.
