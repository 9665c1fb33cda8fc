# Two links that fail in opposite directions get no relay

Script: `large_packets`. Found by a model's testing of [the fix for large packets](k39-large-packets.md). Open.

**How it showed.** On three node processes, proxies stalled the links from 1 to 3 and from 3 to 2 at their first large packet.
Requests through node 3 timed out until the links healed.

**Cause.** A stalled TCP connection delivers no later message, so each link has failed in one direction. The routes 1, 2, 3 and 3, 1, 2 work.
But an ack returns on the reverse of its message's route, which has the other failed link, so no relay is ever confirmed.

**Possible fix.** None was attempted. An ack could name the route that it confirms, and return on every route.

**Test.** `CutLinkScriptTest.relaysAroundTwoLinksThatFailInOppositeDirections`, which is expected to fail.
`relaysAroundEitherLinkOfTheThirdNode` passes with each link alone.
