# An omitted dependent lost the redirect of a committed retry

- **Found by:** a model's testing of the clients (`omitted_dependent_loses_redirect.py`).
- **Symptom:** an order committed with a redirect, and its refund was left out. A later retry of the refund credited the old account.
- **Cause:** a retry inherited redirects only from the attempts that the same request replayed.
- **Fix in the inbox:** `DependencyRedirects` follows `depends_on` to the committed retry, and applies its redirects. They add no grant, because the
  author can have chosen them.
- **Cost:** one lookup for each transaction in the chain of dependencies.
- **Open in the SDKs:** they plan a retry from unresolved refusals alone, and would have to store the committed redirects. No fix has been tried.
- **Tests:** `RetryRedirectTest.officeRetryInheritsRedirectOfACommittedDependency`. `deviceRetryInheritsRedirectOfACommittedDependency` is expected to fail.
