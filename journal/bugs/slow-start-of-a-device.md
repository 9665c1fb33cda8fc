# A device's start reads its attachments, and repeats a pattern's scan

N62. A model measured both. They are open.

## The open

Each open of a TypeScript store in a directory checks the frames of its attachments. With 120 MiB, three opens took 527 to 842 ms of CPU, of which SQLite's `integrity_check` took 150 to 218 ms.

Skipping the frames would save about two thirds, and the time would still grow with the content. It was not built, because that check starts the repair that corrects a changed bit.
Without it, one bit would lose a photo, and fail the copy of an erasure. A fix needs the content in files of its own, as in Java, or a repair of a store that is in use.

"an open reads no content of attachments" in `attachments.test.ts` is expected to fail.

## The first query

A total [is stored](../pattern-queries.md#storing-a-total), so only its very first run scans. `queryNodes` scans after each start. Storing its index was not tried.

`StoredTotalsTest.repeatsNoScanOfQueryNodesAfterAStart` is expected to fail.
