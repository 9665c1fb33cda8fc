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
The contract has said so since `bbaf0f45`: "So is a retry of such work". The reviewer wrote this change, and no other model has reviewed it.

## Gaps that remain

- A retry that writes an erased value only by consent looks like one whose author had the redacted copy and entered the value again. A history does not record which copy the author had, so the checker takes the value for a new one.
- The checker does not derive the `set` to null that replaces an erased write before an upgrade is finalized.
- A name that forwarding finds without a holder is no lookup. Such work waits for its guard in any case.
