# The export of a large node could not be imported

`field/export_large_node`. Found by a model's testing of the field area.

## How it showed

`import` rejected the export of a node with 70 fields of 1 MB, because of its row limit.

## Cause

`export` wrote a node on one line of any length.

## Fix

A line ends after 8 MiB of fields, and `moreFields` lines follow.

## Cost

Release 0.2.0 cannot import a file that has such a line. Speed was not measured.

## Test

`LargeNodeTest.everyReadReturnsAllFieldsOfLargeNode`.
