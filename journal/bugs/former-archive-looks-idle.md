# A moved archive's former location looked idle

Found by a model, testing the area archive (a run of `archive/standby_skips_commits_after_move`).

## Symptom

A standby that kept the former location was promoted with exit code 0, and lacked all orders since the move. A restore from there did the same.

## Cause

An idle cluster writes nothing, and a move left nothing behind.

## Fix

Each node records its archive's location. When it starts with another, it writes its own marker to the former one, and repeats that until it succeeds. The restore's plan counts a marker of the newest epoch's cluster as a loss,
and a standby stops at it. A running node deletes its marker from its current location, which undoes a move that was taken back, and one that a copy of its data directory has made.

A former location that no node can reach after the move still looks idle.

## Rejected

- `cluster set-archive` writes the marker: its machine need not reach the archive, and an edit of `node.json` bypasses it.
- The root's leader writes one marker, and a leader in the former location deletes it: during the rolling restart, the last action can be the deletion.

## Cost

Each node lists one directory of the store a minute, and an idle standby with each poll. A node's data directory has a copy of the S3 credentials. Nothing was measured.

## Test

`ArchiveLocationsTest`, `StandbyScriptTest.refusesTheFormerLocationOfAMovedArchive` and `ArchiveLocationTest.refusesTheFormerLocationAfterAMove`.
