# Weak links, proxies and passing failures

Each fault here has a test on real processes that fails at `f144a83`: in `LinkFaultTest` and `RetentionTest`, and in
the TypeScript SDK's `link.test.ts` and `browser.test.ts`.

## Uploads on a slow link

A write returns once the kernel has the bytes, and `fetch` reports no progress at all. So the 25 s that 200 kB
take at 64 kbit/s counted as the node's silence. The idle timeout doubled, but each sync started again at 3 s.

| Option | Judgment |
|---|---|
| The node sends frames while it receives the body | Invisible behind a buffering proxy, and a proxy may stop forwarding a body once the reply has begun. Not built |
| Interim 1xx replies | Invisible to `fetch`. Not built |
| A small send buffer, so that writes show progress | Java only, and blind to buffers on the path. Not built |
| Probe the node on a second connection | The probe waits behind the upload in the same buffer. Not built |
| Allow time by size, at a rate that the store keeps (chosen) | Works through any proxy, and is the same in both SDKs. It costs one failed attempt on a new slow link, and a silent node is noticed later during an upload above 64 KiB |

In the test, 100 kB at 64 kbit/s after a restart take one request. At `f144a83` they took four in Java, and three in TypeScript.

## What counts against the link

Batches shrank at every failure, so an outage left 1 KiB batches for the moment of the highest load. Now only a request
that reached a node counts, and not while it is queued. Java knows whether it had a connection. `fetch` does not say,
so the TypeScript SDK asks `/health` after each repeated failure, and needs an answer before and after one.

A 413 halves the batch. The limit is not stored as a ceiling, since the device may leave that network: the batch doubles
after four successes. Behind nginx with a limit of 256 KiB, forty orders of 50 kB took 14 requests and 4 rejections in
Java, and 8 and 3 in TypeScript. Live updates arrived
with nginx's default buffering.

## A suspended tab

A waiter pings the holder of the sync lock, and steals the lock after three unanswered pings. Stealing after a fixed time
would cost a live tab its download or its position in the queue. The old holder's writes then fail, because its
download could show an upload of the new holder twice.

**Wrong guess:** that the lock was the whole cause. With stealing alone, the test still took 64 s: the suspended tab had an
open read transaction, which Chromium ends after 60 s, and which blocked the other tab's saves too. Reads now commit
at once, and the test takes 4 s. A tab that is suspended within a write of a few milliseconds still blocks the others.

## Tokens

- Nimbus fetches the provider's keys at most twice in 30 s, and reports a further unknown key like an outage. The expiry
  is now checked first. An unknown key is also final if the token is older than a recent fetch.
- A 401 is final once a majority of the nodes, or three, have given it. Asking all would cost a handshake for each node.
- Java's live sync ended at any exception, also of a full disk or of the token supplier. Every such failure can pass,
  even a revocation, so it now reports the failure and continues, as the TypeScript SDK does.

## The pin of an empty scope

A watermark is the newest commit in scope, and the pin follows it. So an empty scope never advanced its pin, and neither
did one on idle shards. Raising every watermark to the present would make each idle sync wait for unrelated prepared
attempts. It is raised to a thirtieth of the retention period before the present instead.

## Vert.x

Its source confirms a TLS handshake timeout of 10 s, and a request line of 4 KiB, which the longest path exceeds 24 times
when percent-encoded. They are now the stall timeout and 128 KiB.
