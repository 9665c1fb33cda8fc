# Rules that a node of 0.4.0 had committed never took effect

- **Found by:** a model's reading, as a limit of [the fix for later nodes](committed-rules-not-installed.md).
- **Symptom:** a node of 0.4.0 was killed between the commit of rules and their installation. `/.rules` showed them, and no shard enforced them, also after the upgrade.
- **Cause:** the root's leader installs only a commit that it can tell from an imitation, and knew those only by a signature that 0.4.0 does not write.
- **Fix:** it also accepts a commit whose stored upload has an administrator's grants, as the replay of a tail does. A retry never counts, because an administrator's retry of an imitation has that one's metadata. The leader checks again when the cluster version changes, since a leader of 0.4.0 does not report the grants.
- **Limits:** a backup and pruning omit the grants, and nothing else proves the author. After a restore from a backup, or 30 days, such rules need the request again.
- **Cost:** the read of one transaction parses the grants of its upload. Not measured.
- **Test:** `RuleInstallationScriptTest.shardsGetTheUnsignedRulesOfAnAdministrator`. It imitates the commit of 0.4.0, and starts no node of that release.
