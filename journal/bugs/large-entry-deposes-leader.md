# A large entry deposed healthy leaders

`cluster/large_entry_deposes_leader`. Found by a model's testing of the cluster area.

## How it showed

On links of 50 Mbit/s, a transaction of 15 MB stayed pending, and the terms of all groups rose.

## Cause

The heartbeats of all groups waited behind the entry on one connection, for longer than their timeout.

## Fix

An entry above the size of a batch takes the connection of the snapshots. Heartbeats then overtake it, so
their acks do not show it to be lost. It is sent again after a disconnect, or after 1 s and 1 ms for each
kilobyte.

## Cost

A large entry shares its connection with snapshots. Speed was not measured.

## Test

`SlowLinkTest`, in which the transfer takes 5 s.
