# Damage to the structure of `device.sqlite` cost intact orders

Found by a model's review of the device stores. It damaged 500 stores at random.

## Symptom

One flipped bit in a page's header or cell pointers turned up to 9 intact orders into placeholders, and a zeroed
root page all of them. A file that had lost its last page never opened.

## Cause

The repair read rows through the table's B-tree. SQLite refuses a file that is shorter than its header says.

## Fix

The repair also scans all pages for rows of the outbox, and keeps those with a valid checksum. A truncated file is
extended with zeros, which makes its lost pages ordinary damage.

## Cost

Only a damaged store is scanned. The time was not measured.

## Test

`DamagedStoreTest.uploadsTheOrdersBelowAZeroedRootPage` and `uploadsTheOrdersThatATruncatedFileStillHas`.
