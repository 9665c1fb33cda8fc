# The server confirmed attachments that it did not have

Scripts: `tablets/damaged_content_confirmed_stored`, `tablets/damaged_part_blocks_attachments` and `tablets/missing_mount_confirms_attachment`. Found by a model, testing the area tablets.

## Symptom

After a restore, a device got `stored` for content that was damaged in the archive, and would have released the last intact copy. One damaged part failed an upload for ever.
While the archive's mount was gone, a node wrote a photo below the mount point and confirmed it.

## Cause

A manifest's name counted as proof, no upload replaced an existing object, and any directory counted as the archive.

## Fix

Each confirmation reads and hashes the content. A damaged part counts as missing, and the next upload replaces it. Nothing is deleted for being unreadable. A directory store
that has been a mount point is unavailable while it is none. [A node that starts without the mount](start-without-mount.md) was fixed later.

## What failed

Requiring the archive's object `probe` beside the manifest. The archiver took the empty mount point for a new archive, and wrote that object there too.

## Cost

Two more `stat` calls for each check of a directory store, and a whole read for each repeated confirmation. A node keeps a successful check for 30 s, so that a slow link cannot restart it for ever. Neither was measured.

## Test

`AttachmentStoreTest`, and `DirectoryObjectStoreTest.isUnavailableWhileItsMountIsGone`.
