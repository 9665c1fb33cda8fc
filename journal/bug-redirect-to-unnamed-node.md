# An office retry has no grant on an unnamed redirect target

- **Found by:** a model's testing of the clients (`redirect_to_unnamed_node_not_authorized.py`).
- **Symptom:** the retry is `NOT_AUTHORIZED` if the target is outside its author's grants. The work stays in the inbox.
- **Cause:** `RetryAuthority` grants the target's path, and no path selects an unnamed node.
- **Open:** it needs a grant by node ID; one on a named ancestor would cover other accounts. No fix has been tried.
- **Test:** `RetryRedirectTest.officeRetryHasAGrantOnAnUnnamedTarget` is expected to fail.
