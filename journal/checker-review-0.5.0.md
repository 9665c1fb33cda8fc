# A model's review of the checker of 0.5.0

A model that had written none of this code read the checker's five commits since `912c231a`, and forged histories against the four that change what it accepts.

## The checker's commits

None holds server code, and each accepts only what the contract already allowed.

| Commit | What it accepts in addition | Contract |
|---|---|---|
| `0117c7f3` | A resend with unknown fallbacks waits, and a receipt's fallbacks run again | `ffe12b17` |
| `b4a8e114` | Forwarding by name and a change of that name wait for each other | `3c548a0e` |
| `24f58c05` | Forwarded work waits for the ending of a node on its path that is live again | Unchanged: clause 3 already had "forwarded through" |
| `3e600307` | An erased operation keeps its kind and writes nothing | `ef158425` |
| `1d737d8c` | Nothing. It lists the nodes that no final read covers | Unchanged |

## Forgeries

The checker accepted 4 of these 19 kinds, and now reports each. They are in `ForgedFallbackTest`, `ForgedNameLookupTest` and `ForgedErasureTest`.

| Subject | Forgery | Before | Why |
|---|---|---|---|
| Fallbacks | A backorder with unknown fallbacks commits as a sale | Reported | |
| | It runs its fallback although the bound holds | Reported | |
| | Its verdict's claim omits that they are unknown | Reported | |
| | It waits although its bound is broken | Reported | |
| | Its waiting verdict names an unrelated write | Reported | |
| | A retry commits it without consent | Reported | |
| | The server's retry consents | Reported | |
| | A backorder whose receipt lists its fallback sells, or waits | Reported | |
| | Its receipt lists another operation, and it sells | Accepted | Only claims were compared with the lost verdict |
| | Its device sends neither receipt nor protocol version 1, and it sells | Accepted | The same |
| Lookups | A forwarded reference passes a successor's rename, move or delete of the name's holder | Reported | |
| | It waits for the rename of a sibling | Reported | |
| | A rename or move of the holder passes a successor's lookup | Reported | |
| | A reference passes the delete of a survivor that was ensured again | Reported | |
| Erasures | A late `set`, `max` or `add` removes a newer value, or is refused for it | Reported | |
| | A late write commits on a deleted node | Reported | |
| | A late `add` with bounds omits its fallback | Reported | |
| | An addition to another field commits as erased, and so writes nothing | Accepted | `is_erased` was trusted, although the server's notice writes it into the outbox |
| | A retry with a later base brings the erased value back | Accepted | The checker used the retry's own base, which was [the server's bug](bugs/retry-restores-erased-value.md) too |

## One change accepts more

The checker had also rejected the correct outcome of the last forgery. It now redacts that retry, and lets it replay the redacted form of its first attempt.
The contract has said so since `bbaf0f45`: "So is a retry of such work". The reviewer wrote this change (`1a50c9b3`), so a second model has forged histories against it.

| Forgery | Before | Now |
|---|---|---|
| An operation commits as erased before the erasure of its field | Accepted | Reported |
| It commits as erased, although its base follows the erasure | Accepted | Reported |
| A retry drops a fallback's value before the erasure of that field | Accepted | Reported |
| A retry drops it, although the first attempt's base follows the erasure | Accepted | Reported |

Each is a lost write. The checker had let any erasure of the field excuse it. An erasure now counts only if it precedes the verdict, and if not all shards knew it at the base of the first attempt.
The four are in `ForgedErasureTest`. The simulation's tests that record erasures pass with their usual seeds; no fresh seeds were run. No later commit had changed the checker.

## Gaps that remain

- A retry that writes an erased value only by consent looks like one whose author had the redacted copy and entered the value again. A history does not record which copy the author had, so the checker takes the value for a new one.
- The checker does not derive the `set` to null that replaces an erased write before an upgrade is finalized.
- A name that forwarding finds without a holder is no lookup. Such work waits for its guard in any case.

## Replaced tests

The second model had written none of these changes. It judged them by reading, unless the row names a run.

| Change | Judgment |
|---|---|
| The tests' nodes wait 20 s for the archive (`719677ed`) | No assertion has changed. The process tests would miss an archive that needs 5 to 20 s. `ArchiveGateScriptTest` requires a reply within 100 ms and the timeout at 5 s, in virtual time |
| `ApiCaller` resends a 503 (`aed69808`) | **Less strict**, and kept. It hides a needless 503 that ends within 30 s. Too many of the server's messages can follow a stall for a list of allowed ones. No class that resends expects that status |
| `losses.patch`, the revoked device | As strict under the new contract. It adds the refusal of the retry, and keeps the final download |
| `losses.patch`, the damaged content | As strict. `--accept-loss` only lets the script reach its unchanged assertion |
| `history.patch` and `LockFairnessScriptTest` | As strict. The added guard always passes, and keeps the orders taking turns. The script was not run |
| `RevertScenario` | Its amendments now use `add` in two of three cases, which changes a seeded workload. The former workload also passes its 16 seeds (run), so the change hides no failure |
| `SharedPageScriptTest` | The same assertion. It no longer draws large pages, with which the assertion was false |
| `SourceCacheTest` | The tests of neighbor pages went with their code. The page cache's rule against outdated pages is now tested in `ColdSourcesScriptTest` |
| `InboxRetryTest`, `MirrorTest`, `query.test.ts`, `DirectoryObjectStoreTest` | As strict. Each follows a documented change, and keeps its assertions or expects the new exact value |
| `CutLinkScriptTest`, `TreeStoreTest` | Stricter: two tests are no longer expected to fail |

That model's own changes to tests are in [Tests that a stall can fail](bugs/tests-depend-on-stalls.md). No other model has reviewed them.
