# Scopes that are named by a digest

## Problem

A request repeated its subscriptions and a cursor with the node of each one. Every resume token and the `end` frame repeated both. That was about 70 bytes for each
subscription, in parts that cannot be resumed. With 1,000 subscriptions on a link that drops every 50 kB, or 4,000 at 64 kbit/s, no sync completed.

## Options

| Option | Outcome |
|---|---|
| Compress the request and the frames | Node IDs are random, so 20 bytes for each subscription stay. Not built |
| Sync a slice of the subscriptions in each request, at one watermark | Resumable and stateless, but every sync still sends all of them. Not built |
| Log the scope on the home shard | It needs rules for splits, backups, expiry and the erasure of names. A restore loses it anyway, so the upload in pieces is needed too. Not built |
| Keep each resume token on the server | Socket buffers hold about a hundred small pages, so the server would keep as many copies of the scope for one download. Not built |
| Send the resolved nodes to the device in resumable parts | One moved account would cost the whole list again. Not built |
| **A cache by digest, which the device refills** | Chosen |

The cache holds nothing that cannot be replaced. The device has its subscriptions and its replica's scope, and a walk from the root resolves the names again, as it
does for a cursor of release 0.1. The entries are on the home shard's leader, because an SDK changes the node after a drop, and a load balancer at any time.

A resume token had three parts that grew: the subscriptions, the resolved nodes, and the tasks.

- The subscriptions are now those of the request, and the token has a digest of the two scopes. A task refers to a scope by its index.
- The resolved nodes are left out. A resumed download is always followed by another one, which resolves them.
- A download from resolved nodes begins with one task for each. If it needs a second page, it starts again from the root. That wastes at most a page.

The walk looked up all names of a directory again for each page, which was quadratic. It now looks them up as it reaches them.

## Result

One run of the script that had shown the fault, on real processes behind a proxy. The bytes are those of an idle sync, with HTTP headers.

| | Received before | Sent, received now | Sync of an order on the weak link |
|---|---|---|---|
| 1,000 subscriptions, drops at 50 kB | 71 kB | Java 647, 342; TypeScript 703, 281 | Completes in both SDKs |
| 4,000 subscriptions, 64 kbit/s | 284 kB | Java 650, 281; TypeScript 706, 281 | Completes in both SDKs |

A third of the random subscriptions in the simulation now have a path of 2 KiB, so its faults and its checker cover this form.

## Wrong guess

We expected a usual sync to save CPU too. It has five subscriptions, and its cursor is signed but not encrypted. Verifying and parsing it and writing the next one take about
0.025 ms of 6.8 in a profile on a busy machine. A digest would replace that with a further request whenever a cache is cold, as in the morning. So scopes of up to 2 KiB stay inline.
