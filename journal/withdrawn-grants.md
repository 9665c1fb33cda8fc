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
