# Six watch streams took all connections

Script: `stores/six_workers_block_uploads`. Found by a model's testing of the stores area.

## Symptom

With automatic sync in six workers and one node URL, nothing was uploaded.

## Cause

Each held a watch stream, and a browser opens six HTTP/1.1 connections to a node. Only a hidden document
closed its stream.

## Fix

The tabs and workers of a store share one stream for each subject, under a lock that is taken from a
suspended holder. The others get its downloads through the store.

## Cost

A visible tab without the stream syncs every 15 s, to notice an outage.

## Test

"seven devices with automatic sync on one store" in `browser.test.ts`.
