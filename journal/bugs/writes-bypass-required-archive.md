# Erasures and consumers were acknowledged without a required archive

Found by a model, testing the archive, with the script `archive/required_archive_acknowledges`.

**How it showed.** With `required` and the archive down, `erase` and `/v1/consumers/create` succeeded, and a restore lost both.

**Cause.** Their routes had no gate.

**Fix.** They have the gate, as does the deletion of a consumer. An acknowledgement has it only with `required`, since its loss only repeats events.

**Cost.** These replies wait for a round.

**Test.** `ArchiveGateTest.failsAWriteUntilARequiredArchiveHoldsIt`.
