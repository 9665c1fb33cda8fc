# A late copy of `rules set` replaced later rules

- **Found by:** a model's reading of the requests that the command line resends, reproduced by the tests below.
- **Symptom:** the command sends its request to the next node if one stalls. When the first copy arrived after a later `rules set`, it put the old rules
  back. A late copy of `token end --subject` ended the replacement token too, which cannot be undone.
- **Cause:** each copy drew its own transaction ID, or read the clock anew.
- **Fix:** `/v1/rules/set` takes an `idempotencyKey`, and every copy installs the version that the first one committed. `token end` gets its
  `issuedBefore` from a dry run. The operator's own clock was rejected for that, since a slow one would leave tokens valid.
- **Cost:** up to three more calls for `rules set`, and one more request for `token end`. A program that calls these routes must pass those keys itself.
- **Tests:** `DelayedRequestTest.lateCopyOfRulesSetDoesNotReplaceLaterRules` and `lateCopyOfTokenEndDoesNotEndTheReplacement`.
