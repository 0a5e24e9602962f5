# A default list was compiled again for each tenant

- **Found by:** an independent test of many tenants.
- **Showed as:** with a default `drop_series` of 7.5 KB, a node of 512 MiB refused all writes after about 550 tenants had sent one row each.
- **Cause:** each tenant with any limit of its own got its own copy of the list's regular expressions. So did each one that a file gave the list to.
- **Fix:** lists with the same text share their compiled items, for as long as any is in use.
- **Cost:** None. Lists that differ are still compiled outside the memory budget.
- **Test:** `TestTenantsShareOneCompiledList`.
