# Committed rules did not take effect

- **Found by:** a model, testing the area stalls, with the script `rules_resend_after_pruning`.
- **Symptom:** the node that took `rules set` was killed after the commit. `/.rules` showed the rules, and no shard enforced them. A resend after pruning answered with success. After `restore --replay`, the tree also had a later version than the shards.
- **Cause:** only the request installed the rules on the shards.
- **Fix:** the root's leader reads the last writers of the document each second, and installs a new one's rules. A replay installs them directly after their commit, so they judge the rest of the tail. Until the first rules exist, any writer of the root can write that node, so the commit is signed with the cluster's secret.
- **Rejected by reasoning:** the grants of the commit's upload would also prove its author, but a backup omits them. A replay has them, and uses them, because its cut can precede the secret.
- **Limits:** a commit by a node of 0.4.0 has no signature, so only its resend or a replay installs it. A resend after pruning then gets `HISTORY_PRUNED`. Work that committed under the former rules while the new ones were being installed is judged by the new ones in a replay, and can wait in the inbox.
- **Cost:** one local read each second on the root's leader, and one call to each shard for each version and each term of that leader. Not measured.
- **Tests:** `RuleInstallationScriptTest`.
