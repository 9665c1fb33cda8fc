# An office retry had no grant on an unnamed redirect target

- **Found by:** a model's testing of the clients (`redirect_to_unnamed_node_not_authorized.py`).
- **Symptom:** the retry was `NOT_AUTHORIZED` if the target was outside its author's grants. The work stayed in the inbox.
- **Cause:** `RetryAuthority` granted the target's path, and no path selects an unnamed node.
- **Fix:** the delegate's `write_nodes` grant the target's subtree by its ID. A grant on a named ancestor would have covered other accounts. No token can have that claim.
- **Cost:** one more field in `GrantSet`.
- **Tests:** `RetryRedirectTest.officeRetryHasAGrantOnAnUnnamedTarget` and `grantOnAnUnnamedTargetDoesNotCoverItsSibling`.
