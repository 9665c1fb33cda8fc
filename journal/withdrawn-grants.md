# What a withdrawn grant still authorizes

## Problem

A subject that once had `--write /terr`, and then only `--read /prices`, deleted an account under
`/terr` in an upload-only sync. The grants that its pin had recorded authorized every operation at the
old base, and an upload-only sync never advances the pin, so this lasted for 90 days.

A second fault had the same source. Once a pin had expired, an order for a reassigned account was
`NOT_AUTHORIZED`, although the server no longer knew what had been granted.

## Options

| Option | Result |
|---|---|
| Drop recorded grants | Closes the hole, but sends every offline order of a reassigned rep to the inbox |
| End them at the first sync with other grants | The device chooses what it uploads first, so the hole stays for one sync |
| Let them add data only | Chosen. Orders commit, and nothing that exists can be harmed |

An order is not only inserts: reps correct and remove lines of orders that are still pending. So a
withdrawn grant also authorizes edits of nodes that the device created above its base. That alone
would let a device that holds its base back edit its own old orders over the office's changes, by
guessing their values. Such an operation may therefore overwrite only what its own chain wrote.

## A wrong guess

We first tied work on a pending order to a grant at the work's own base. That relied on inherited
bases. Without them, a line saved after a download had passed the reassignment had a base at which no
grant covered the order, and `AccessScriptTest` failed. Checking at the base of the order's
transaction does not work either, because the pin can have passed it. Work on an own pending node now
needs no grant while a pin covers its base. The device gains nothing that the older base had not given it.

## The marker

An expired pin keeps its record, so a base between the pin and the horizon shows that grants are gone.
`devices retire` deleted the record. It now replaces the grants by one entry marked as ended, which
covers the old bases until the pin passes them, also over several uploads.

## Which grants cover a base

Each recorded set of grants covered the bases from its `since` to the next one's. Long runs of seeds
found three histories in which that was wrong:

- In `full` 10048477 and 10282465, a store downloaded a watermark, and another copy of it recorded
  other grants with a lower `since`. That value is the home shard's last logged timestamp, which can
  be far below a watermark. After a withdrawal, work at that base was `NOT_AUTHORIZED`.
- In 10238214, a request reached the home shard a quarter of a second late, after a later one with a
  new token, and restored the old grants.

| Option | Result |
|---|---|
| Take `since` from the present time | Not built. It leaves syncs that overlap, and clock skew |
| Let replaced grants count until the pin passes them | Not built. A device could use a withdrawn grant for one more day of work |
| Check the record again after selecting the watermark | Not built. It costs every sync a round trip |
| **Extend an entry to the watermark of a signed cursor that names its grants** | Chosen. The cursor already had the hash, and a record with one entry costs nothing |

A replaced entry now stays until the pin is ten minutes past its replacement, so that a clone cannot
remove it before the cursor arrives. A request that was accepted before the last replacement records
no grants that the record already has. One that is delayed on the device's own link looks like a
clone's, and is recorded; its token is still valid then.

Seed 10053390 showed that the rule was not monotonic: a merge into an own pending node committed with
no grant on that node, and failed with a withdrawn one. The destination now adds no limit.

A wrong guess: we first meant to exclude the copies of an own `mergeWithChildren` from the pending
nodes. The limit to own writes already protects the copied values, and the contract includes them.
