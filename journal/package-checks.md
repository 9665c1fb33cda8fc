# The office's features, from the packages

Erasure, indexes, the mirror and revert had run only from a checkout. A model built the packages of `2b686d2c`, unpacked them elsewhere, and followed the guides once, on a busy machine.

| Part | Setup |
|---|---|
| Cluster | `cluster init`, three `server` processes without their warm-up, and `cluster found`: TLS, six shards, an archive in a directory |
| Data | 2 million accounts in 4,000 territories, with 40,000 orders and 80,000 lines, from `import --parts` |
| Clients | The command line, `curl`, both SDKs from their packages, `nomadtree device`, and the console in Chromium, which did not check the certificate |
| Mirror | The guide's mapping, into PostgreSQL 18.6, as a role that owns only its database, with a token that reads only `/territories` |
| Load | 4,399 commits in 150 s through the JSON API: phone numbers, orders, statuses, moves, renames, deletes and merges |
| Faults | SIGKILL for node 1, which led the root's shard, for PostgreSQL, for the mirror and for node 2, and a split. Three erasures began just before |
| Restore | Into four shards, with `--at` a cut before a further erasure and four orders of a device |

An export was the oracle for the mirror and the indexes.

| Feature | Checked | Result |
|---|---|---|
| Indexes | The guide's two indexes, built in 28 and 23 s. A query after each of 1,246 changes of a phone number. All orders on hold and two prefixes, after the faults and after the restore | No difference |
| | A rep with the role, one without it, and a support token | The rep saw only `company` of a foreign account, and no list by prefix. The other rep saw nothing |
| Mirror | All 2.1 million rows after the faults. The same after the restore, which the running mirror followed with a new copy | No difference |
| Erasure | A subtree with an attachment, and three fields, one of them through the console. Both SDKs had queued an order that set an erased field | The orders committed without the value. The queries, the history and the mirror had none |
| | A search of every file of the nodes and devices: raw bytes, zstd frames, the entries of RocksDB's tables, and the decrypted archive | The text was in a node's log, both devices and three archived objects before, and nowhere after `expire-archive`. A text that was not erased was still found |
| | The restore to a cut before an erasure | The restored nodes' files and the devices lacked the value |
| Revert | Six commits of one author: 1,500 sets, the delete of a territory, a move and a merge. A dry run, the real one, and a repetition before and after the restore. One commit in the console | The later edit was spared, and each repetition said `alreadyReverted`. The kill of node 1 probably came after the revert had ended |
| Container file | Built by Buildah on Debian 12 with a Java 25 runtime. Three nodes ran as user 10001 with the pod's command and the secret's files, and the guide's command founded them | It works. The nodes shared one network, so they had other ports and addresses, and the archive was a directory |
| Manifests | The guide's commands against a Kubernetes 1.34 API server, with strict validation and the `restricted` standard | Accepted. No pod was scheduled |
| Dashboard | Its 19 queries and the 26 alert rules, in Prometheus 2.34 with the guide's scrape configuration | Each query had data, and each rule evaluated. Grafana and a Docker engine were not available |

Each feature refused tokens without the right, and about 25 malformed requests in all named their cause, except these two, which are fixed:

| Input | What happened |
|---|---|
| `erase --fields` with a name that the node lacks | It is accepted, because a field can have only a history. By the code, `Phone` would thus have ended with a receipt while `phone` stayed. A name that differs only in case or spaces from a present field is now refused |
| `revert --from yesterday` | The error asked for 16 hexadecimal digits, and did not name instants |

The first comparison differed by one order, which a device had uploaded between the export and the queries. It was repeated on the idle cluster.
