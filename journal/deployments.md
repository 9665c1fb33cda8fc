# Faults of real deployments

A model tried the kinds of fault that users of similar products report, on 0.3.0. The tests had missed all of them,
because they run on loopback, with generous limits and new certificates.

## Native libraries

zstd was extracted by a static initializer at the first upload. If the temporary directory was unusable at that moment,
every later request failed with `NoClassDefFoundError`, while `/ready` was 200. The JVM never repeats an initializer.
A worker's exception halts the node, but a future had caught this one, and it became one request's `INTERNAL`.

The node now loads zstd at its start, as do the commands that sync or read backups. Loading it in every command was
rejected: `cluster status` would then need a writable temporary directory. The places that turn an unknown exception into
`INTERNAL` pass a `LinkageError` to the handler of uncaught exceptions, which halts only in a node's process.

## File descriptors

Connections could take three quarters of the limit. With 1,024 descriptors and 24 shards the node held 300 before its first
connection, and halted with "Too many open files".

| Option | Result |
|---|---|
| A formula from the shard count | Rejected: splits add shards, and table files grow with the data |
| RocksDB's `max_open_files` | Rejected: it applies to each store, and evicts the indexes that reads need |
| Count the open descriptors each second, and give connections the rest | Chosen. A count lists `/proc/self/fd`, so it is skipped if the limit is four times `maxConnections`, as with the systemd unit |

The shares of streams and queued syncs follow the lowered limit, or streams could take every connection.

## Host names with several addresses

`InetSocketAddress` and `HttpURLConnection` use only a name's first address. `Sockets.connectToAny` starts an attempt for each,
100 ms apart. In sequence, an address that drops packets would cost the whole connect timeout each time.

The commands keep `HttpURLConnection`, and probe for an address if a name has several. OkHttp would try each by itself, but
would be a new dependency of the `admin` artifact. An IP address in the URL would lose the `Host` header and the name that TLS verifies.
Plain HTTP therefore names the address as its proxy. The first version passed its unit test and failed on a real cluster:
the JDK resolves the name of a proxy again, and the test's addresses had no names. The S3 client still uses only the first address.

## Silent intervals

The docs asked a proxy to allow 30 s. The feed command, the heartbeat and the queue each waited exactly that long, and
`waitMillis` could reach nginx's 60 s. All four now share one constant of 20 s. `feed --follow` also had the 30 s retry timeout of
the short commands. It now retries without end, but only after its first page, so that a wrong URL still fails.

## Certificates

TLS libraries present an expired certificate, so only the clients saw the error. The node now finds the earliest expiry on the
path to its authority. The earliest in both files would be wrong: `ca.pem` can keep an authority that is no longer used.

It polls the contents of the files. A file watch or a modification time can miss a swapped symbolic link, and a signal needs a
hook in each renewal tool. A renewal writes two files, so a key that does not match is retried at the next poll.
A certificate without `clientAuth` is still accepted, because it works on a single node.

## Status behind a load balancer

`cluster status` asked the other nodes at their internal addresses, and concluded "no leader" from its own reachability. It now
takes their answers from `/v1/cluster/overview`. A URL that the user gave keeps its error, because devices may use it too.
`salvage` still asks directly, since it needs a connection to each node.

## Large events, full tablets and rejected headers

- **A feed event larger than the command's heap.** `feed` held a page as bytes, as a tree and as a string. Streaming it straight to the output was rejected: a reply that is
  cut off would leave half a line, and its retry would repeat lines. Each attempt now copies the events token by token into a temporary file, which is printed once it is whole.
- **Subscribing to less on a full disk.** A removal in place writes each removed page to SQLite's log. If that fails for lack of space and the new scope does not cover the old one, the sync
  downloads the rest into a new file. The first condition was "a subscription is no longer listed". It also matched a scope that had been widened from `/a/b` to `/a`, and a test caught that.
  Erasing the replica first was rejected, because a dropped link would leave the rep without data. A replica with over half of its pages unused is vacuumed, which returns the space.
- **A proxy that rejects a long token** answers 400 or 431, which counted as being offline for ever. These are now `MALFORMED`. `LIMIT_EXCEEDED` would have made the SDKs halve their batches
  and invalidate a large transaction, and `UNAUTHENTICATED` would have signed the rep out. A 403 or a TLS failure can come from a captive portal, so it stays transient, and `LiveSync` exposes it.
