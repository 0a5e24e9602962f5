# Dense nodes on many machines

## The questions

One machine holds three dense nodes, of 7.5 million series and 375,000 rows a second each. With three nodes every node has every row, so nothing is routed, relayed or moved. That leaves two questions:

1. Does a row cost the same CPU and memory when most rows must go to other nodes?
2. What do clients see when such a fleet loses a node, or a zone, at full load?

24 nodes is the least that gives each zone several, and spreads the largest tenant over many shards. Each gets a machine of four cores and 16 GiB, and three of the same machines first run alone for comparison.
