# The office's retry committed work that its author may not do

`access/retry_commits_forbidden_dependent`, found by a model's testing of the access area.

## How it showed

The office retried a rep's new account. Its dependents also set a price and edited a sealed order, and committed with the rep as author.

## Cause

The inbox uploaded all retries as the administrator. A verdict reports only the first failure, so nobody had been told of the missing grant.
A later operation of the named transaction was hidden in the same way.

## Fix

`RetryAuthority` makes a delegate: the administrator's subject with the author's grants and roles. The commit judges it as any token, and lets
it resolve the author's work. Only a named attempt whose own verdict reports a prohibition runs as the administrator. A failed first attempt
stores its grants, for authors without a pin. The inbox now shows an office's retry that failed on a grant or rule as the newest attempt.

Uploading as the author was rejected: it would count as a sync of the device, and name the rep as the resolver. Checking grants and rules in the
trial was rejected too, because it would be a second, approximate copy of the authorizer.

## Cost

Work whose account has left the rep's territory takes two retries. A failed transaction stores its token's grants, up to 256 KiB for a chunk.
Speed was not measured.

## Test

`InboxRetryTest`: `judgesDependentsByTheGrantsAndRulesOfTheirAuthor`, `acceptsForbiddenOperationOnlyAfterAVerdictHasReportedIt` and
`acceptsNoForbiddenDependentWithForbiddenWork`.
