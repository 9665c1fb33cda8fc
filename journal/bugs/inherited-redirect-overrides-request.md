# An inherited redirect overrode the requested one

- **Found by:** a model's reading of [the inherited redirects](omitted-dependent-loses-redirect.md), reproduced by the test below.
- **Symptom:** an order committed with a redirect from `acme` to `cole`. The inbox retried its refund with a redirect to `dale`. That ensured `dale/orders`, and inserted
  the refund under `cole/orders`.
- **Cause:** the order's redirects included that of the ensured `acme/orders`, and the refund's own `ensure` could not replace it.
- **Fix:** the node that an operation of the retry creates overrides an inherited target. Inherited redirects are kept apart from requested ones.
- **No fault:** an inherited X to A and a requested A to B give X to B, which is how a person changes any earlier redirect. The rep app's second redirect names
  the account of the latest attempt, which is the earlier target, so it is not `MALFORMED`.
- **Cost:** none known.
- **Tests:** `RetryRedirectTest.requestedRedirectOverridesInheritedOneOfAnEnsuredNode`, and `retry-redirects.test.ts`.
