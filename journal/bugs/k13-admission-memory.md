# Admission undercounted messages with many fields

K13, `known/k13_admission_memory`. Found by a model's measurement of parsed requests.

## How it showed

An empty transaction reserved 58 bytes, and takes 89 with a 12-byte header. The script crashed no node of 0.2.0.

## Cause

`ObjectCounter` counted 56 bytes for an object of any type.

## Fix

A message counts the size that its descriptor implies, and at least 56 bytes. A larger constant was rejected: the
valid transaction with the most objects would come close to never being admitted.

## What remains

A leader reserved nothing for uploads that other nodes forward, until [a later fix](concurrent-evaluations-exhaust-heap.md).
More than three accepting nodes were not tried.

## Cost

One addition for each message. Speed was not measured.

## Test

`RequestDecoderTest.reservesTheHeapOfEmptyTransactions`, which was seen to fail before the fix.
