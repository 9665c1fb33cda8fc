# A dialog in a listener blocked all tabs

Script: `stores/dialog_in_listener_blocks_tabs`. Found by a model's testing of the stores area.

## Symptom

While a verdict listener showed `alert()`, no other tab could save or sync.

## Cause

Listeners, live queries and the wait for the token ran under the Web Lock of the state.

## Fix

They run outside it. A tab has at most one request for that lock, so none is granted while its listener
blocks. Resolution listeners have a step of their own before the write.

K40 remains: a tab that is suspended within a read or write keeps the lock. Stealing it is unsafe,
because the former holder can still overwrite or delete chunks in the cache, which is another database
and has no precondition.

## Cost

None is expected. It was not measured.

## Test

"a listener that opens a dialog blocks no other tab" in `browser.test.ts`.

For K40, "a tab that is suspended while it holds the state lock blocks no other" is expected to fail.
