# A kill during a save lost attachments with equal content

Script: `killed_save_loses_equal_attachments`. Found by a model, testing the device stores before release 0.5.0.

## Symptom

A Java device attached one signature to 12 orders in one transaction, and was killed during the save. The transaction committed, and `uploadAttachments` reported 12 stored
and none pending. The office could download two.

## Cause

Since the records are [written after the entry](open-deletes-attachments.md), an open derives those that a kill has omitted. It gave each file the entry's first value with the same hash.

## Fix

An open reads all records first, and then prefers a value that has none.

## Cost

One pass over the records for each derived one. It was not measured.

## Test

`AttachmentOutboxTest.derivesARecordForEachFieldWithEqualContent`.
