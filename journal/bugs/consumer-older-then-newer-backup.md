# A consumer never confirmed orders after an older and then a newer backup was restored

Found by a model's testing of the operator's tools, with the script `consumer_older_then_newer`.

## How it showed

An order committed between two backups. After the older one was restored, the device resent it, and a named consumer replaced its
record. After the newer one was restored, `lostAfter` marked the record unconfirmed, and no event confirmed it.

The same history also failed with the consumer's own cursor, which we had taken for safe. The error named `from` 0, so the consumer
marked all of its records, and those below the horizon could never be confirmed.

## Cause

The newer backup does not know the epoch that the first restore began, and so not where the consumer's history left its own.

## Fix

A cursor of a restored cluster also carries the origins of its last seven epochs, as a device's sync does, and the lowest of all older ones. The error names the
older backup's timestamp, and a cursor at or below that stays valid. The manual tells a named consumer to answer `lostAfter` with its own cursor.

## What remains

The original script keeps no cursor, and still fails. Compare it with a run in which only the newer backup is restored. The
cluster starts from the same bytes and gets the same request from the consumer, so it gives the same reply. That reply has
`lostAfter`, so the records stay unconfirmed, and none is wrongly confirmed.

| Option | Result |
|---|---|
| Move each consumer back to the oldest backup or the horizon after any restore | Built for the horizon, and undone. The test, which allows only the order to repeat, still failed. Each ordinary restore would repeat the whole retained history, although a consumer must never move back |
| Learn the abandoned epoch from the devices | Not built. It fails if no device has synced in that epoch, and lets any device move the consumers back |

## Cost

After a restore or a forced rejoin, a cursor has up to 233 characters instead of 25.

## Test

`FeedRestoreTest`. Three tests failed without the fix, and `repeatsTheOrderToAConsumerThatKeepsNoCursor` is expected to fail.

Since 0.4.0 such a consumer is refused until it names its start; see [archive-restore.md](../archive-restore.md).
