# Five subjects filled the memory for attachments

A known issue, which a model noted when it gave each subject a share of that memory.

**How it showed.** In `AdmissionTest`, the slow readers of five subjects held all 128 MB, and a sixth subject got `OVERLOADED`.

**Cause.** The first subject could take half, and four more an eighth each. Only a stalled reader was ever evicted, and a slow one is not stalled.

**Fix.** When the memory is full, a new reader disconnects the newest readers of the subject that holds the most, if that subject still holds as much as its own afterwards.
So each subject keeps its oldest download, and one is rejected only when no other holds more.

**Not chosen.** A slow reader could hold a small slice, and read its stored part again for each. At 64 KiB that is 64 times the reads of the archive.

**Cost.** An evicted `GET` starts again. The memory is still finite: 32 subjects that each read a part of 4 MiB fill it, and a 33rd is rejected. The SDKs' route counts up to 16 MiB for such a part.

**Test.** `AdmissionTest.slowReadersOfFiveSubjectsYieldUntilEachSubjectHasOneAttachmentBuffer`. The earlier test asserted the rejection.
