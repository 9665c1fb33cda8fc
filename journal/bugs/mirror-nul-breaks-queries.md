# A U+0000 in one column broke the queries of `source_values`

- **Found by:** a model, testing the area reports, with the script `mirror_nul_breaks_query`.
- **Symptom:** the manual's query for unconverted values failed with "unsupported Unicode escape sequence".
- **Cause:** the type `json` stores that escape, but its operators reject it anywhere in the document.
- **Fix:** such a text is stored as `{"base64": "…"}`, since a later `max` needs it exactly. The first run on tables of 0.4.0 rewrites their rows.
- **Cost:** that run scans each table once. A mirror of 0.4.0 cannot apply a `max` or `min` to such a value, and needs `--recopy`.
- **Test:** `MirrorTest.upgradesTablesForAPublicationAndForQueriesOfTheirSourceValues`.
