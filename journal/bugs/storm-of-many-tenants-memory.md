# A burst of small queries from many tenants got a node killed

- **Found by:** an independent test of fairness.
- **Showed as:** 500 tenants sent eight graphs each to a node in a cgroup of 320 MiB, and the kernel killed it.
- **Cause:** each tenant could run four queries beyond the node's bound, and nothing bounded their sum.
- **Fix:** those may add half to the bound. Another half is only for tenants that run none.
- **Cost:** in such a burst, a tenant's first query can wait too.
- **Test:** `TestAssuredPlacesAreBoundedToo`.
