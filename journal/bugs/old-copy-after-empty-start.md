# Old copies passed for remounted volumes

Found by a model's reading of the [fix for remounted volumes](remounted-volumes-still-wait.md), and reproduced in the simulation.

**How it showed.** Two nodes rebooted with empty directories, and then got old copies of their disks. The shard continued without five
commits, although the third node had seen later states of both.

**Cause.** The stamps of the empty directories had replaced the ones that proved the copies old. A disk that counted as remounted also ignored any proof.

**Fix.** A stamp names its disk. Peers keep and send the last stamp of a node's previous disk too, and a later state of the same disk
proves a rollback, also after a remount. Storing the proof in the sync marker would have been simpler, but a second reboot erases that.

**Cost.** Five bytes in each stamp, and a third stamp in the messages to a node that has changed its disk.

**Test.** Both cases of `RejoinTest.waitsIfOldCopiesReturnAfterARebootWithEmptyDisks` failed before the fix.
