# A token function that never resolved stalled the sync

A lead from a model's testing of the clients, first reproduced by the test below.

## Symptom

A TypeScript request without a timeout, as in automatic sync, waited forever. After a rejected token, so did one with a timeout.

## Cause

`Failover` awaited a single call, and the call after a rejection ignored the abort signal.

## Fix

Both waits end with the signal. The function is called again every 30 s, and the first call that settles counts, so a slow
sign-in still succeeds. Java's supplier is synchronous and runs on the caller's thread; it is unchanged.

## Cost

A function that takes over 30 s has overlapping calls.

## Test

`token-function.test.ts`, with fake timers and no server.

A second model's testing saw three of its first four cases fail without the fix. Against a real node, automatic sync resumed 30 s after a call had stalled, also after a rejected token,
and no call followed `close`. It found that the fix [could end a slow sign-in](repeated-token-call-ends-sync.md).
