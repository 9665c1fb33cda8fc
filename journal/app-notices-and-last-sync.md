# The app's notices, and the console's last sync

## Telling the rep what the office did

The SDK dropped a refusal as soon as the server reported its resolution, so a dismissed order
vanished under "All your work is committed".

| Option | Result |
|---|---|
| The app notices that a refusal has gone | It cannot tell a dismissal from a retry |
| The SDK stores the resolution with the entry | The same sync can delete that entry, once a backup covers it |
| The SDK lists resolutions until they are acknowledged | The list grows for ever in an app that ignores it |
| A listener that runs before the store's write (chosen) | At least once. The app stores a notice under the transaction's ID |

A dismissal changes no node, so the watch stream is silent. Automatic sync polls every 15 seconds,
and only while a refusal is unresolved.

The first guess for "both not applied and Committed" was a race between the resolution and the
download. The test showed another cause: the rep's own retry, refused because the office was first,
was listed as new failed work. The race is possible too by reading the code, but was not observed.

## A double tap

The second tap hit the next card's button, which had moved under it. Ignoring clicks whose `detail`
is 2 would not cover a card that a sync moves. The outbox disables its buttons for one second after
any change of its cards.

## The last sync

It was the home shard's last commit, which was 49 seconds early in the test. It is now the leader's
wall clock. Logging every sync would add a write to each repeated idle one; logging none leaves the
time arbitrarily old on an idle cluster. A sync that changes nothing is logged if the recorded one is
10 seconds old. The cost of that write was not measured.

## WebKit

Playwright needs its own build of WebKit, so the test speaks WebDriver to Debian's WebKitGTK 2.50.
Its first run showed that the app did not start without `navigator.storage`.

## Retired stores

The console first took a null `pinTime` to mean retired. A test then failed once: a store that syncs
before its shard's first commit has pin 0. The listing now has `retired` for each store.

## Notices that became untrue

A notice stored "The order is on hold" as text, which outlasted the office's release. That of a retried edit did the opposite: it compared the present value, so the rep's next
edit turned "Committed" into "Ask the office". Now a notice reads the order's state from the replica, and stores the one thing that is history: that the retry's effect was seen.
