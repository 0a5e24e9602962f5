# A burst of small queries got a node killed

- **Found by:** an independent test of overload.
- **Showed as:** the only tenant sent 2,000 small graphs at once, and the kernel killed a node of 320 MiB.
- **Cause:** a running query's stacks and first 4,096 terms are not charged, and nothing bounded how many a lone tenant, or all tenants together, could run.
- **Fix:** a node runs one query for each 512 KiB of its memory for queries. The rest wait before they are parsed. Each tenant may always run four, so none can shut the others out.
  That alone failed under 8,000 queries of 100 tenants, since waiting ones hold connections. So those are bounded over all tenants too.
- **Cost:** past that number, a lone tenant's queries wait, and get a 429 after 10 s or beyond 1,024 waiting.
- **Test:** `TestRunningQueriesAreBoundedByTheMemory` and `TestWaitingQueriesAreBoundedOverAllTenants`.
