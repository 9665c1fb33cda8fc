# One fleet of 400,000 devices

## Problem

The run with 300,000 devices had ten trees and no verdict. The checker needed about 190 KB of one heap for each device, and one thread. The coordinator loaded,
administered and audited the whole tree alone. A simulated device held 225 KB, and took about as much CPU in the storm as the servers did.

## Questions for separate machines

1. Does one tree with 400,000 devices and 10 million accounts get through load, storm, audit and check, and how long does each take? One machine has neither
   the memory nor the cores beside the servers.
2. How does one fleet's saturated rate grow from 3 to 12 and 24 servers, with and without regions, and which node saturates first? Nodes that share cores cannot show that.
