# A dismissed order looked committed

C4. Found by a model's testing of the web pages in Chromium.

## Symptom

A dismissal, or a retry without any operation, had a green "committed" under the order's key.

## Cause

The badge showed the verdict of the resolving transaction.

## Fix

A resolution without effects has the badge "not applied", and the failed attempt says so too. Once its operations are
pruned, a retry without effects cannot be told from an order.

## Cost

One more request for each failed card. It was not measured.

## Test

"a … that applies nothing says so" in `console.test.ts`.
