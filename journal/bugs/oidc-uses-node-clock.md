# A node with a wrong clock rejected valid OIDC tokens

Script: `review/oidc_uses_node_clock`. Found by a model's testing of the review area.

## Symptom

A node whose clock was an hour ahead answered 401 to a token with 15 minutes left.

## Cause

The JWT library checked `exp` and `nbf` by the wall clock, besides the server's own check by the cluster's time.

## Fix

Its claims verifier now takes the cluster's time. Its key cache and rate limiter still measure intervals by the wall clock.

## Cost

None is known.

## Test

`OidcTest.checksValidityByTheClusterTime`.
