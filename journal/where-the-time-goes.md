# Where the time of a heal goes

## The questions

The main job at the user's size is a heal among 400 nodes that take 3 million rows a second from 12,000 tenants. One machine with 32 cores cannot carry that load.
[Earlier runs](fleet-on-many-machines.md) timed only the whole, so they leave these open:

1. When a zone returns, when have half, 90% and all of its nodes caught up, and how far is that from the hardware's limit?
2. Until then, are the machines computing, sending, on disk or waiting? Why are the last ones last?
3. What breaks first at a higher load?

The smallest cluster that answers them is the earlier one: 408 nodes, eight to each of 51 machines of eight cores, and eight more machines for the load.
