# A refusal may have named the wrong write

Found by a model's independent history checker, in one run under faults with 11,781 verdicts, at cdb4a8b8. It is open.

The checker reported once that a refused `repoint` did not name the newest adverse write of its field.
The refusal itself was justified, but it named a merge of the new target. The checker reported nothing else.
Whether the server or that checker is wrong was not established. It was not reproduced, no fix was tried, and there is no test.
