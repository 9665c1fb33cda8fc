# A node that started without the archive's mount confirmed attachments

Found by a model, while it fixed [a running node's lost mount](damaged-attachment-confirmed.md).

## Symptom

The node stored a photo below the empty mount point and answered `stored`, so its device would release the only real copy.

## Cause

Only the process remembered that the directory had been a mount point, and an upload never checked whose store it wrote to.

## Fix

- `MountGuard` records the nearest mount point above the archive in the data directory. Without that mount the store is down, so a cluster whose nodes all start without it does not begin a new archive there either.
- An upload compares the store's header with the archive ID of the transaction's home shard, before it writes and before it answers `stored`. That covers a node that has no record yet, and one with another location.
  While a node runs release 0.4.0, the store only has to hold some epoch, which an empty mount point does not.
- The root's leader begins an archive in an empty store only once another node has read an object that it has just written there. To the leader alone, an empty mount point looks like a move to an empty directory.
  While a node runs release 0.4.0, which cannot answer, only a cluster's first archive begins, and without that check.

## Rejected

A record of the location in the root's shard, so that only another location may be empty. It misses the first start and a move, and it stops a cluster whose store was really emptied.

## What cannot be fixed

If all nodes are on one machine that has never had the mount, the mount point is a directory that they share. No request tells it from one that the operator has chosen.

## Cost

One shard call and one read of the header for each upload request, and a second of each for a confirmation. A move begins only once two nodes have the new location. An operator who replaces a mount with a plain directory deletes the record, which the error names. Nothing was measured.

## Test

With a real mount, a cluster was restarted without it. It wrote nothing below the mount point, and took the photo once the mount was back. In the project: `MountGuardTest`, `ArchiveLocationScriptTest.beginsNoArchiveInAnEmptyMountPoint`, and `ArchiveLocationTest.confirmsNoAttachmentInAStoreWithoutTheClustersHeader`.
