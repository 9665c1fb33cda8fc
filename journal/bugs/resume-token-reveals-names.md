# A resume token showed names outside the grants

Found by a model's testing of the core, with `resume_token_reveals_names.py`.

## How it showed

A rep's grant was narrowed from `/west` to `/west/000`, and the office then created accounts in `/west`. The rep synced with its old cursor.
The resume tokens of three syncs had five of the new names as plain text.

## Cause

A suspended scan stores the last key that it visited, also if that is in no scope. It can have a name, a node ID or a field name. `TokenSigner` only signed.

## Fix

Resume tokens and page tokens are encrypted with AES-CTR. The IV is the truncated HMAC of the content, so a token has its former size and needs no
random number, and the simulation stays deterministic. Both keys are derived from the cluster's key.

The plain tokens of 0.2.0 are still accepted. Their signature has another key: with the same one, a device could put a guessed content behind
the signature of an encrypted token, and have the server confirm it.

Suspending only at keys within the scope was not tried, because a step over many foreign keys would be unbounded.

The other cursors were checked by reading, and are unchanged. A sync cursor has the paths of the granted scope and their nodes. A feed cursor has
no node. A diff's `nextAfter` is a node that a download of its path sends, and it or a history's `nextTo` names a field only for a change in the reply.

A token's length still follows the length of the position.

## Cost

One AES pass for each page. It was not measured.

## Test

`TokenSignerTest`. `hidesTheScanPosition` and `confirmsNoGuessedPlaintext` failed before the fix.

A second model's testing reran the script, and interrupted downloads of both SDKs, current and 0.2.0, on real processes. They and a page token resumed after an upgrade from 0.2.0 and after a split.
After a new cluster key or a restore, the downloads began again, and the page token got `CURSOR_INVALID`, as did 88 altered ones. No node or pending order was missing.
