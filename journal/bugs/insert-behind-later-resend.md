# A resent insert found its parent deleted or its name taken

Found by a model's runs of `ReorderScenario`, and listed as a known issue.

**How it showed.** A rep inserted a node, and moved or renamed it. The office then deleted the parent, or reused the name. After a restore the office returned first,
and the rep's work stayed in the inbox.

**Cause.** Nothing at the office's first commit depended on that node, so its resend did not wait for it.

**Fix.** A receipt lists the nodes that had left the name or the subtree, if a device inserted them above the backup horizon. The resend waits until they
have existed; its usual guard then waits until they have left. Versions that no device retains are marked, so nothing waits for an import.

**Cost.** None of this was timed.

- From the first backup on, a delete or merge of up to 256 nodes takes up to two more rounds, and the reuse of a name one.
- The writer of an import or JSON transaction stores an empty original commit.
- If the device with the insert never returns, the later work needs a person too. Before, it committed.

**Open.** A larger subtree is not searched, because that takes a query for each node.
`RestoreGapScriptTest.insertCommitsBehindALaterDeleteOfALargeSubtree` is expected to fail.

**Test.** `ResendOrderScriptTest.insertCommitsBehindALaterDeleteOfItsParent` and `insertCommitsBehindALaterInsertOfItsName`.
`RestoreTest.resendDoesNotWaitForAFormerNodeThatNoDeviceRetains` guards the mark.
