# A card did not show a revert, or a newer value

C20, C21, C24. Found by a model, testing the web pages.

**How it showed.** A reverted order kept its former state until a reload, and was a plain "committed" after it. After a retry had met a newer value, an inbox card claimed to overwrite both. Two sections lacked padding, and the navigation overflowed a phone.

**Cause.** No route told whether a commit has a revert. The card showed the verdict's `foundValue` beside the conflicts of the retry.

**Fix.** `GET /v1/revert/find` looks up the derived ID of the revert. The card follows that chain, shows "reverted" or "reverted and redone", and loads its nodes again. A conflict of the same operation hides `foundValue`.

**Rejected or failed.** A search by the label and business key, on paper: any device can write those. A dry run needs the administrator role, and plans the whole revert.

**Cost.** One request for each committed card, with two reads of a shard. Not measured.

**Test.** `console.test.ts`: "reverts a transaction after a dry run…", "shows what a retry would overwrite…", "the navigation fits a narrow screen…".
