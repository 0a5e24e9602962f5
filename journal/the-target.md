# The target on many machines

## The questions

The target is a billion series at 50 million rows a second on 400 nodes. One machine holds six such nodes, which [share a disk](healing-0.8.md#a-lost-zone-of-dense-nodes), and in which each node has half of all rows. That leaves these open:

1. What does a row cost when nearly all of them pass through a router and a relay, and the largest tenant has dozens of shards?
2. How uneven are the nodes, and does the largest tenant's share of the cores bind first?
3. With a disk for each node, what do clients see when a node is killed, when a zone is cut off, in a rolling restart, and after every node has stopped at once?
4. Does control keep up with the seats that then move?

A quarter of the fleet, 102 nodes, is the least that gives the largest tenant's requests the shape that they have at the target. The whole is worth running only once that holds.
