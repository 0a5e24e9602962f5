# With control down, nodes routed to forgotten nodes

**Found by** an independent test of a record of clients.

**How it showed.** Control went down 5 s after a move to new machines, and half of all requests got a 503 until it was back.

**Cause.** A node learnt of other nodes' shards only from control or from one of their members.

**Fix.** When control does not answer, it asks three peers for their newer records, and does so every 5 s while that lasts. It also reads the records at once
when a node is forgotten.

**Cost.** Three more small calls for each node in that time. In a large fleet the news takes some rounds to spread.

**Test.** `TestPeersTellOfMovesWhileControlIsDown`.
