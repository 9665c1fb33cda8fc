# A retry entered another subject's outbox

`clients/retry_enters_other_outbox`, found by a model's testing of the clients area.

## How it showed

The token changed, and the next request retried the former subject's refusal. It stayed in the new subject's refusals.

## Cause

The Java SDK read the refusals before it selected the token's subject.

## Fix

A retry or dismissal is `NOT_FOUND` if its record comes from another subject's store on this device. Records from the server are accepted as before.

## Cost

None known; speed was not measured.

## Test

`InboxRetryTest.deviceDoesNotResolveRefusalsOfItsFormerSubject`.
