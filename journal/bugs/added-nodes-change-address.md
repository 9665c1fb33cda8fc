# A change of all addresses stopped a cluster with added nodes

`cluster/added_nodes_change_address`. Found by a model's testing of the cluster area.

## How it showed

Two of three founding nodes had been replaced, and all ports were then changed. No group elected a leader.

## Cause

Nodes took the addresses of added nodes only from the map. Only the metadata group's leader updates them, and
its election needed them.

## Fix

A node uses the address in each report that it receives, until its next map. If no founding node is left and
all nodes move, no node can reach another; `addedNodes` in `node.json` then supplies the addresses.

## Cost

A new optional property. Speed was not measured.

## Test

`MembershipCommandsTest.electsLeadersAfterThePeerPortsOfAddedNodesHaveChanged`.
