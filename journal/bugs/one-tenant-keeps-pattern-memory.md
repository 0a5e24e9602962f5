# One tenant's long regular expressions kept the memory for patterns

- **Found by:** an independent test of fairness.
- **Showed as:** a query with a list of 1,000 pods, which takes 30 ms, waited 28 s beside another tenant's 60 slow queries with expressions of 150 kB.
- **Cause:** a read keeps that memory through its scan, and all tenants waited for it in one queue.
- **Fix:** it is shared as [the memory for scans](one-tenant-keeps-scan-memory.md) is.
- **Cost:** a tenant has half as many such reads on a node at once.
- **Test:** `TestATenantsPatternsLeaveMemoryForTheOthers`.
