# A dismissal dropped an acknowledged retry after a restore

Found by a model's reading of the restore fixes, and listed as a known issue.

**How it showed.** The office had retried a refusal, and the retry had committed. A restore lost it. The rep's offline dismissal of that refusal
returned first and committed. The resend was then `ALREADY_RESOLVED`, and the order was neither in the tree nor in the inbox.

**Cause.** The first resolution always won, although after a restore the first to arrive need not be the one that was acknowledged.

**Fix.** A dismissal is [provisional](../../docs/concepts/validation.md#after-a-restore) unless its author can have known that a resend of the work had failed.
A signed resend passes a provisional dismissal. If it then fails, it writes a marker in place of the resolution and lists the work in the inbox again.
The marker makes the next dismissal from this epoch final, and one from before the restore invalid. A device that holds a failed resend is not told of a provisional dismissal, since it would stop retrying.

**Failed attempt.** At first a pending dismissal also committed behind a failed resend, and was withheld only for the resend's own nonce. The work left the inbox for good in
`failedResendIsInTheInboxAndCommitsLater`: a device also asks about its first attempt.

**Options that were rejected without code.**

- Refusing each dismissal that was pending at the restore. The refusal reappears, the rep dismisses it again, and the order is lost as before.
- Letting a signed resend pass every dismissal. Nobody could then dismiss a failed resend, because its device retries it at each sync.

**Cost.** Not measured. Each failed resend of a retry writes two more records on its first attempt's shard. `Resolution` has two more fields. The feed can show a
commit after the dismissal of the same work, and the dismissing device is not told.
A dismissal made offline after the restore is final if it arrives after the resend has failed, although its author may not have seen that failure. A backup that runs while a dismissal is replaced has the work as unresolved.

**Tests.** `DismissalScriptTest`. Before the fix, 8 of its first 11 cases failed; the other 3 show dismissals that must stay final. Its `acknowledgedRetrySurvivesAPendingDismissal` was expected to fail in `RestoreGapScriptTest`.
