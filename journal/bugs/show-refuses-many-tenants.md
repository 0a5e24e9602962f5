# `tenants show` refused 12,000 names

- **Found by** a review of the code.
- **How it showed.** `stemma tenants show` and `stemma tenants limits` failed when given every tenant's name.
- **Cause.** All the names went into one URL, which may have 10,000 parameters and 256 KiB.
- **Fix.** The commands ask about 500 names at a time. Joining the names with commas would still pass the limit on bytes, and 0.7.0 does not read that form.
- **Cost.** One call for each 500 names.
- **Test.** `TestAnyNumberOfTenantsCanBeShown`.
