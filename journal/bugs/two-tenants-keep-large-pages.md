# Two tenants with slow queries kept all the room for large pages

- **Found by:** an independent test of fairness.
- **Showed as:** a graph of 200 series, which takes 20 ms, had no answer in 45 s beside two other tenants' slow queries.
- **Cause:** a read keeps its room for a large page through its scan, and each tenant could have half of that room.
- **Fix:** a tenant may have half of what the others leave. The same goes for the places of large scans.
- **Cost:** two tenants have six of eight places between them.
- **Test:** `TestEachTenantLeavesHalfOfTheRest`.
- **Later:** three or four slow tenants still filled the places, until [pages were made short](one-tenant-keeps-long-place.md).
