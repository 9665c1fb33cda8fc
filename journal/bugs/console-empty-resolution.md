# A dismissed order looked committed

C4. Found by a model's testing of the web pages in Chromium.

## Symptom

A dismissal, or a retry without any operation, had a green "committed" under the order's key.

## Cause

The badge showed the verdict of the resolving transaction.

## Fix

A resolution without effects has the badge "not applied", and the failed attempt says so too. Once its operations are
pruned, nothing records what a retry applied. Its `firstAttempt` remains, so every such retry has the badge "retried", and
its effects are called unknown.

## Cost

One more request for each failed card. It was not measured.

## Test

"a … that applies nothing says so", "does not show a pruned retry that skipped every operation as committed"
in `console.test.ts`.
