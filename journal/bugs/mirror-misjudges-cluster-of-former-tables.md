# The mirror misjudged the cluster of tables that 0.4.0 wrote

- **Found by:** a model, testing the mirror's fencing (`upgraded_mirror_accepts_other_cluster`, `upgraded_mirror_refuses_own_cluster`).
- **How it showed:** the first run of the upgraded mirror mixed a staging cluster's rows into the tables, and exited with 0. It also refused the right cluster once the sampled rows had been deleted. Release 0.4.0 did neither.
- **Cause:** tables without a cluster ID accepted a cluster that had any sampled node in its latest snapshot. Nodes end, and an ensured node can have the same ID in each cluster.
- **Fix:** the cluster must have had all sampled nodes at the tables' timestamp. Only if that is pruned or lost does one node of the latest snapshot suffice.
- **Cost:** up to ten reads for each table, in place of up to five, until the ID is stored; not measured.
- **Test:** `MirrorTest.continuesTheTablesOfTheFormerReleaseAfterAllTheirNodesAreDeleted` and `refusesAClusterThatSharesOnlyAnEnsuredNodeWithTheTablesOfTheFormerRelease`.
