# Consent to an overwrite behind an `otherwise` was `MALFORMED`

Found by a model's testing of the backup area, in random histories.

**How it shows.** A transaction of SDK 0.1.0 adds to a counter with an `otherwise`, and then sets that counter. It is refused, and its retry asks
for consent to the `set`. The retry with that consent throws `MALFORMED`. The work stays in the inbox.

**Cause.** Since 0.2.0, `FallbackRestriction` forbids such a `set`, because its author cannot know the value that it overwrites. A replayed operation is exempt,
but a consented one is observed again, like new work. The test shows that in the Java SDK. By reading, `ServerDraft` does the same for the office's retry.

**Fix.** A consented operation is exempt too, in both SDKs and the inbox. It observes the value of the predicted branch, and a person's retry records that prediction.
If the commit takes the other branch, the field is unpredicted, so the `set` passes only by equality.

**Cost.** None known.

**Tests.** `ReleasedOutboxScriptTest.overwriteBehindAFallbackCommitsWithConsent` and the same case in `retry.test.ts`, which failed without the fix.
`consentBehindAFallbackDoesNotCoverTheOtherOutcome` holds the other branch. A second model's testing added `RetryConsentTest.consentsToAnOverwriteThatAnEarlierSdkHasMadeBehindAFallback` for the inbox, which passed.
