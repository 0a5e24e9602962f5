# The audit kept the value that a deletion was to erase

- **Found by** an independent list of the manual's promises.
- **How it showed.** After `delete_series` with `{email="someone@example.com"}`, the audit had that address for ever, unless the caller had passed `redact=true`.
- **Cause.** The audit kept a deletion's selectors as they were given.
- **Fix.** It keeps the deletion's id, its times and the names of its labels. The tenant's policy, and so each backup, still has the selectors unless they are redacted.
- **Test.** The tests of the audit in `internal/api` and `test`.
- **Cost.** The audit no longer says which metric was deleted. `stemma series list` does, until the deletion expires.
