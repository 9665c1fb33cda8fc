# The hash of a delete never matched for long non-ASCII texts

- **Found by:** a model, testing the storage and read paths. Script `engine/non_ascii_texts_break_delete_hash`.
- **How it showed:** a delete of 1,000 notes of 4,500 Cyrillic letters was refused after an undone rename, and its retry was `invalid`.
- **Cause:** the SDKs abbreviate the hash above a length in UTF-16 code units. The server decided by the size in bytes, and compared only its own form.
- **Fix:** the server bounds the length from the size, and compares each form that is possible, the abbreviated one first. Queued work of earlier SDKs so passes too.
- **Cost:** if the abbreviated hash differs for 8 to 24 MiB of text, the commit loads those texts.
- **Test:** `DiscardedTextScriptTest`.
