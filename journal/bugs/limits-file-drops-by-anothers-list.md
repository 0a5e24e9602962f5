# A limits file passes over the own entry of a tenant named 1001 or null

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** A tenant's entry "overrides the default key by key", and "a tenant's own limit overrides a default" (docs/limits.md).
- **Steps:** In a limits file, let the default drop `{job="api"}`. Under `tenants`, give `null` and `1001`, without quotes, an empty `drop_series`. Also bring in `1001` with a list that drops that job, by a merge key `<<` directly under `tenants`. Send each a row of that job.
- **Showed as:** The file loads, both rows get a 204, and both are dropped. With the names in quotes, or a name such as `acme`, the rows are kept.
- **Cause:** `parse` in `internal/api/limits/limits.go` lets YAML decode the keys into a map. That skips a null key, and compares a merged key, as text, with the file's own, as a number.
- **Fix:** Every key of a limits file is read as text.
- **Cost:** None.
- **Test:** `TestAFilesEntryHoldsWhateverItsTenantsName`.
