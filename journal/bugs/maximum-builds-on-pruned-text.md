# A `max` built on a long text that pruning had just removed

- **Found by:** a model, reading the storage code. It was reproduced in a unit test, and not on real processes.
- **How it showed:** a read during a step of pruning returned the operand of a `max`, although the field held a higher text of over 1 KiB.
- **Cause:** a segment points to the record of a long value. A reader with the head from before the step derived the `max` from that pointer, whose record the step had deleted, and took the field for absent.
- **Fix:** if the previous version has no value, the write builds on the value that its coordinator read. A pointer is always an overwrite, whose lock is exclusive, so the two are equal.
- **Cost:** none is known.
- **Test:** `TreeStoreTest.appliesAMaximumToALongTextThatIsPrunedDuringTheRead`.
