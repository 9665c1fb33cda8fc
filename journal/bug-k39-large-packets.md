# A link that loses only large packets is not avoided

K39. Found by a model's reading of the [relay](link-relay.md). Open.

## How it showed

In the simulation, a transaction of 5 kB waited while one link dropped the messages above 1,400 bytes.

## Cause

Acks and probes are small, so they pass, and the route stays direct.

## Possible fixes

None was attempted. Probes could be padded, and an ack could state the size of the largest message received.

## Test

`CutLinkScriptTest.commitsAcrossALinkThatLosesOnlyLargeMessages`, which is expected to fail.
