# Consent to an overwrite behind an `otherwise` is `MALFORMED` (open)

Found by a model's testing of the backup area, in random histories.

**How it shows.** A transaction of SDK 0.1.0 adds to a counter with an `otherwise`, and then sets that counter. It is refused, and its retry asks
for consent to the `set`. The retry with that consent throws `MALFORMED`. The work stays in the inbox.

**Cause.** Since 0.2.0, `FallbackRestriction` forbids such a `set`, because its author cannot know the value that it overwrites. A replayed operation is exempt,
but a consented one is observed again, like new work. The test shows that in the Java SDK. By reading, `ServerDraft` does the same for the office's retry.

**No fix was tried.** Exempting the consented operation is not clearly safe: it would observe a value that depends on the predicted branch.
By reading, a retry that skips the operation commits, and the edit can follow in its own transaction.

**Test.** `ReleasedOutboxScriptTest.overwriteBehindAFallbackCommitsWithConsent`, which is expected to fail.
