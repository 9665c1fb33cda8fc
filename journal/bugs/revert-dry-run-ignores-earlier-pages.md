# A later page of a revert's dry run did not see the earlier pages

- **Found by:** a model's reading of the paging, reproduced by the test below.
- **Symptom:** a period had written a field twice, on two pages. The dry run listed the earlier write as spared, and the real run then reverted it.
- **Cause:** each page planned on a new snapshot, in which the later commits were not reverted.
- **Fix:** a page returns the snapshot's timestamp and all reverts so far as a signed `dryRunState`, and the next page applies them first.
- **Rejected by reasoning:** a session on the node is lost behind a load balancer. Planning the earlier pages again takes quadratic time, and passes the 10 s of a page.
- **Cost:** each page sends and applies the reverts of the earlier ones. A dry run of several pages with over 5 MB of them is refused. Not measured.
- **Still open:** a bulk dry run has the same fault. The evaluator judges its entries under locks, so the earlier pages would have to be in the same upload, which has 4,096 operations. No fix has been built.
- **Test:** `RevertScriptTest.laterPageOfADryRunIsPlannedOnTopOfTheEarlierOnes`.
