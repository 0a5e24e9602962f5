# Across tenants, a stored `original___tenant_id__` could not be matched

- **Found by:** a review of the code, and an independent test of clients.
- **Showed as:** with `X-Scope-OrgID: a|b`, a series showed its own label `original___tenant_id__`, but no matcher or list of values found it. If it also had a `__tenant_id__`, that overwrote it, and two series could get equal labels.
- **Cause:** two stored names were shown as one, and that name was mapped back to only one of them.
- **Fix:** every name that is `__tenant_id__` after any number of `original_` gets one more, so each shown name has one stored name.
- **Cost:** across tenants, such a label is now called `original_original___tenant_id__`. Queries of one tenant are unchanged.
- **Rejected:** renaming only where a series has both labels. A series with one of them, and another with the same value in the other, would still look equal.
- **Test:** `TestAQueryAcrossTenantsKeepsStoredTenantLabelsApart`.
