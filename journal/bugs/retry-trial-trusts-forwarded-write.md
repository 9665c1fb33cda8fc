# The trial of a retry took a forwarded write for the author's own

- **Found by:** a model's random comparison of retries (`fuzz_retry`, seeds 1 and 5).
- **Symptom:** two retries were `invalid` although the dry run had listed no conflict, or only ones that got consent. Nothing was lost. One transaction wrote a live reference
  to a merged node and then overwrote it. The other wrote one and then deleted the survivor. A dry run also said "has been merged" of an ensured child of a node that never existed.
- **Causes:** the commit never counts a fact that a forwarded operation wrote as unchanged. `ReplayTrial` did, also for the parent of a forwarded insert or move.
  `ReferenceTrial` offered consent, which cannot cover a reference of the same transaction. `DraftForwarding` took each `ensure` under a node that is not live for a forwarded one.
- **Fix:** both trials record the facts of forwarded operations. An edit of one needs equality or consent. A delete or merge of the target of such a reference allows no consent,
  so a person skips or redirects. Only an `ensure` under a merged node is forwarded. The SDKs carry no tombstones, and still leave forwarding to the commit.
- **Cost:** no format changes. Speed was not measured.
- **Test:** `RetryTrialTest`: `listsAnEditOfAForwardedReference`, `listsAMoveOfAForwardedInsert`, `allowsNoConsentToDeleteTheTargetOfAForwardedReference` and
  `reportsAnEnsuredChildOfAMissingParentAsMissing`.
