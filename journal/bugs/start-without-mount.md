# A node that started without the archive's mount confirmed attachments

Found by a model, while it fixed [a running node's lost mount](damaged-attachment-confirmed.md).

## Symptom

The node stored a photo below the empty mount point and answered `stored`, so its device would release the only real copy.

## Cause

Only the process remembered that the directory had been a mount point, and an upload never checked whose store it wrote to.

## Fix

- `MountGuard` records the nearest mount point above the archive in the data directory. Without that mount the store is down, so a cluster whose nodes all start without it does not begin a new archive there either.
- An upload compares the store's header with the archive ID of the transaction's home shard, before it writes and before it answers `stored`. That covers a node that has no record yet, and one with another location.
  The check needs cluster version 1.

A node that has never seen the mount can still begin an archive in the mount point, if it leads the root's shard. Nothing tells that from a move to an empty directory.

## Cost

One shard call and one read of the header for each upload request, and a second of each for a confirmation. An operator who replaces a mount with a plain directory deletes the record, which the error names. Nothing was measured.

## Test

With a real mount, a cluster was restarted without it. It wrote nothing below the mount point, and took the photo once the mount was back. In the project: `MountGuardTest`, and `ArchiveLocationTest.confirmsNoAttachmentInAStoreWithoutTheClustersHeader`.
