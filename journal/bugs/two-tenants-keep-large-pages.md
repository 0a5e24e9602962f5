# Two tenants with slow queries kept all the room for large pages

- **Found by:** an independent test of fairness.
- **Showed as:** a graph of 200 series, which takes 20 ms, had no answer in 45 s beside two other tenants' slow queries.
- **Cause:** a read keeps its room for a large page through its scan, and each tenant could have half of that room.
- **Fix:** a tenant may have half of what the others leave. The same goes for the places of large scans.
- **Cost:** two tenants have six of eight places between them.
- **Test:** `TestEachTenantLeavesHalfOfTheRest`.
- **What remains:** the places bound memory, so enough slow tenants still fill them: at least four for large pages, and three for large scans. The next place that is left goes to the tenant that has used the least.
