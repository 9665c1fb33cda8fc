# A late copy of a call undid a revocation

Script: `history/stalled_link_undoes_revocation`. Found by a model's check of recorded histories.

**How it showed.** While a link between two nodes stalled, an administrator reinstated a subject and then revoked it. When the
link recovered, the subject could read and write again.

**Cause.** The router had resent the first call through a relay, and TCP later delivered the first copy too. The handlers were
idempotent, but nothing ordered them.

**Fix.** `CallSequencer`, in front of every replica. A request that overwrites something first gets a sequence number from the
leader. It runs only in that term, and only if no higher number has run on the same subject, consumer or cluster map. A request
that starts after another has ended always has the higher number, whichever node sends it.

| Option | Why not |
|---|---|
| Remember the finished calls | An abandoned call has never run, and a new leader remembers nothing |
| Order the calls of each sender | The later request can come through another node |
| Store a version with each subject and consumer | It needs tombstones in splits and backups, and code in each handler |

**Every handler,** by reading:

| Requests | A late copy |
|---|---|
| Revoke, reinstate, retire; create, advance and delete a consumer; all changes of the cluster map | Is now refused. A late advance could have moved a recreated consumer past events, and a late `configure` or `drain` could have undone a later one |
| Token endings, rules, horizons, clocks, the idempotency secret | Only add or raise |
| Prepare, finish, resolve, and the verdicts of an upload | Are checked against the attempt or the transaction |
| The grants that an upload records | K28 |

**Cost.** Those requests take one more round trip to the leader, without a log entry. It was not timed. A sync sends none.

**Test.** `LateCallTest`.
