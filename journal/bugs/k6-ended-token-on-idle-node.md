# An idle node never learned of an ended token

Script: `access/k6_ended_token_on_idle_node`. Found by a model's testing of the access area.

## Symptom

A node that had no request between `token end` and an outage accepted the token during the outage.

## Cause and fix

The cause, fix, cost and test are those of [the restarted node](k6-ended-token-after-restart.md).
