# A commit whose reply was lost can return behind later work

Open. With today's messages, no fix keeps pending orders out of the inbox. A model's reading of the rule found it (N10).

A sale `add -1` commits, its reply is lost, and the office's `max 40` follows. After a restore the `max` returns first, and the field ends at 39 instead of 40.

Take a second history, in which the sale's request is lost instead of its reply. The office's upload is the same, because a `max` observes nothing. The rep's store is the same, because it has received nothing. The backup is the same.
So every rule gives both histories one result. In the second, the sale first arrives after the restore, follows the `max`, and must give 39, or else wait.

Waiting is the only other safe result. It would hold each order that a device had tried to send during the outage, behind any resent count. We keep 39: the sale was never acknowledged, commits exactly once, and overwrites nothing.
Work that observed the sale's write does wait for it, and the feed delivers only archived commits.

A second model's review found that this does not show a fix to be impossible. The office's upload is the same only because its verdict says nothing about the field. If the verdict listed the transactions that had written the field since its base,
and the claim repeated them, only the first history's sale would wait. That list has no bound on a busy counter. It was not tried.

`LostReplyScriptTest.saleCommitsOnceAfterAWriteThatObservedNothing` holds this result.
