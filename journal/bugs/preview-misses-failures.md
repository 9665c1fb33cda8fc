# An SDK's preview passed, and the retry failed

- **Found by:** a model's reading of [the fix for the inbox's trial](retry-trial-differs.md), reproduced by the tests below.
- **Symptom:** `previewRetry` was empty for an order under a deleted account, an edit of a merged node, a delete of a node that pending work had ended,
  and a delete of the target of a live reference that the device carried. Each retry then failed. Nothing was lost.
- **Causes:** a view takes an ended node for one that it does not carry. Its guards let any delete repeat. It never read references.
- **Fix:** `EndedNodeTrial` learns the ended node from the refusal. A replayed delete needs a node that has not ended. A person's retry runs the inbox's
  `ReferenceTrial` on a scan of the view.
- **Left to the commit:** what a device cannot know. That is an ensured node, which can have been reopened; a node whose end no refusal of that attempt reports;
  the target of forwarding; and references that it does not carry, or that lie beyond the first 100,000 nodes.
- **Cost:** the first preview of a delete or merge after a save or sync reads up to 100,000 nodes and their children. Speed was not measured. Such retries now throw a conflict
  in place of getting a failed verdict.
- **Tests:** `RetryPreviewScriptTest`, and the two "previews" tests of `retry.test.ts`. All six failed without the fix.
- **A second model's testing** compared nine retries in both SDKs with the verdicts that SDK 0.2.0 got for them. Seven agreed, and two were [wrongly rejected](preview-blames-uncarried-node.md).
