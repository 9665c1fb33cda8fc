# Adopted objects and deletes in an archive's directory were not synced

Found by a model, testing power losses, with the script `power/adopted_segment_not_synced`.

**How it showed.** A leader was killed between naming a segment and syncing its directory. Its successor adopted the segment, the reply had `archived: true`,
and a power loss took the segment. Deleted files could return in the same way.

**Cause.** Only a write synced directories. A process that found an object relied on its writer having finished.

**Fix.** `ObjectStore.syncObject`, before anything relies on an object that another process wrote: a segment, or the parts and manifest of an attachment. A delete syncs its directories, also if the file is already gone.

**Cost.** One or more directory syncs for each deleted object, and for each part of a large attachment.

**Test.** `DirectoryObjectStoreTest.syncsDirectoriesForDeleteAndForAdoptedObject`.
