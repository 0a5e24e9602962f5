# After a restart of every node, queries wait while senders catch up: open

**Found by** an independent test of overload.

**How it shows.** Six nodes share two cores in `stemma bench backlog --restart --load 0.8`. Queries in the catch-up had a median of 15 s. Freezing the nodes, in place of killing them, did not show it.

**Cause.** Scans wait for the replay of the log. Replay gives way to requests even then, and each of its reads and locks queues behind the many writes under way.

**Tried,** in one run each. A replay that does not give way while it is awaited had a median of 3.3 s, and 3% of queries still failed.
With only 24 writes under way meanwhile too, all were answered, with a median of 0.9 s and a worst of 16 s. Senders caught up more slowly. Neither change is in yet.

**Test.** None yet.
