# Each new series compiled all of its tenant's deletions again

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Steps:** Make four deletions, each of 250 selectors such as `{u=~"000000001|000000002|…"}` with 25 ids. That is within every limit. Then write 2,000 new series, dated before the deletions.
- **Showed as:** The write took 22 and 24 s of CPU, against 0.1 s in 0.8.0, and 0.4 s with three deletions.
- **Cause:** The cache of compiled expressions has 16 MiB, and charged a bare list 64 bytes for each character. So one tenant's 250 kB did not fit, and a series that meets them in turn found none there.
- **Fix:** A bare list is charged by its words. The write takes 0.6 s. Tenants whose expressions together pass 16 MiB still push out each other's.
- **Test:** `TestOneTenantsListsStayCompiled`.
