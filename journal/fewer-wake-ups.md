# Fewer wake-ups, shared shipments and cheaper first meetings

**Problem.** With uneven tenants, TLS and queries, f018b79c saves about 100,000 rows a CPU-second, and a quarter of that CPU goes to waking threads.
Go's monitor thread alone made 190,000 of a node's 265,000 thread switches.

An idle node now runs on one processor, uses its sockets without telling the scheduler, and has a thread apart make its commits.
