# Two links that failed in opposite directions got no relay

- **Found by:** a model, in an earlier round (N57).
- **How it showed:** with the links from node 1 to node 3 and from node 3 to node 2 blocked, each request through node 3 failed until a link healed.
- **Cause:** an ack returned only on the reverse of its message's route. Node 3 had a working route in each direction to both peers, but none that worked in both.
- **Fix:** a node repeats an ack on its own route if that differs, and names the hop that it confirms. The sender uses such a hop only after a further second without one that works in both directions,
  because a TCP connection that stalls in one direction is soon closed.
- **Cost:** one more small message for each ack while the two routes differ. A node of 0.4.0 ignores it, and sends none. It was run only in the simulation, whose one-way blocks leave the other direction intact.
- **Test:** `CutLinkScriptTest.relaysAroundTwoLinksThatFailInOppositeDirections` and `keepsOneWayRoutesUntilTheLinksHeal`.
