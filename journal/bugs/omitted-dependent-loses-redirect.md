# An omitted dependent lost the redirect of a committed retry

- **Found by:** a model's testing of the clients (`omitted_dependent_loses_redirect.py`).
- **Symptom:** an order committed with a redirect, and its refund was left out. A later retry of the refund credited the old account.
- **Cause:** a retry inherited redirects only from the attempts that the same request replayed.
- **Fix:** a `Resolution` carries the redirects of its retry. `DependencyRedirects` follows `depends_on` to it, through unresolved and dismissed work. The
  redirects add no grant, because the author can have chosen them. A device stores them as `resolved_work` for as long as a refusal depends on them,
  and also counts its pending retries. An administrator's SDK gets them with the server's records.
- **Rejected:** keeping only the device's own committed retry, which misses a retry by the office.
- **Cost:** new fields in `Resolution`, `TransactionRecord`, `FindTransactionsRequest` and the device's state, and one lookup for each transaction in the
  chain of dependencies. A sync response stops listing resolutions after 100,000 redirects. Speed was not measured.
- **Tests:** the `Inherits` tests of `RetryRedirectTest`, and "a dependent that a retry left out inherits its redirect" in `retry-redirects.test.ts`.
