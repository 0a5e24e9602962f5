# A lost zone and a lost disk on many machines

## The questions

One machine with 32 cores has [cut a zone of up to 100 nodes](zone-cut-at-load.md), and [rebuilt a disk among 30 and 60](dealing-a-rebuild-again.md). It cannot carry 3 million rows a second on 400 nodes, so it leaves these open:

1. With 400 nodes at that load, is every request served through a zone's cut and return, and what is the p99? Connections, seats to move and control's news all grow with the fleet.
2. Does a row cost more CPU on 400 nodes than on 24?
3. How many disks' speed does a rebuild reach when a zone has 136 nodes? Only a model has said 80, and small fleets never cut a seat or halve a shelf.

The smallest fleet that answers them is the full one: 408 nodes, eight to each of 51 machines of eight cores, and eight more machines for the load. One loan serves all three.
