# A first page that a rewrite did not repair blocked the store

N40. A model found it while testing bad sectors.

## Symptom

A Java store never opened if the first page of `device.sqlite` stayed unreadable after the repair had rewritten it, so its orders could not upload.

## Cause

The repair wrote the page in place, and relied on the disk to remap the sector.

## Fix

If SQLite still cannot read the file after the rewrite, the repair copies it with a new first page, and renames the copy over it. The rewrite stays first, because it needs no free space.
The copy is made only if each other page is readable: a disk that fails all reads for a while would otherwise leave a file of zeros.
So a store with a further bad sector still does not open while its first page fails.

## Cost

That repair needs as much free space as the file takes.

## Test

`FailingDiskTest.opensIfTheFirstPageStillFailsAfterItsRewrite`, which was expected to fail.
