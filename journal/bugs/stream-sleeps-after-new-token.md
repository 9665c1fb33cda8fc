# A TypeScript device was online without live updates

Script: `clients/stream_sleeps_after_new_token`. Found by a model's testing of the clients.

**How it showed.** After a rejected token was replaced, `startAutoSync` reported `online`, and an office's commit took 29 s to arrive.

**Cause.** A rejected stream waited 30 s, also after a sync had completed with the new token.

**Fix.** A complete sync ends that delay, if it follows a failed sync or the stream's first rejection. Ending it after every sync would loop if only the
stream is rejected, because each rejection requests a sync. Java's `LiveSync` has the same delay, but reports no state in between, and is unchanged.

**Cost.** One early retry of a stream that keeps failing.

**Test.** `auto-sync.test.ts`, "reopens a rejected stream once a sync has completed with a new token".

A second model's testing reran the script. The commit arrived after 112 ms.
