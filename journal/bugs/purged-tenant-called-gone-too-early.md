# A purged tenant is called gone while a pack has its rows

- **Found by:** an independent test, on real processes of 0.8.0.
- **Promise:** "`0 B` with no warning means that the rows are gone", and `reopen` "is refused until every node has found nothing" (docs/deletion.md).
- **Steps:** Flush some small days of two tenants, and wipe a node, so that repair puts them into a pack. Make `fsync` and `fdatasync` of that pack fail with EIO. Run `stemma tenants delete t --now`, and then `show` and `reopen`.
- **Showed as:** `show` says 0 B with no warning and `reopen` succeeds, while the pack has the tenant's labels in plain bytes. Without the fault, no file has them.
- **Cause, as read:** `packed.deleteFrom` in `internal/storage/bucket/packed.go` writes the part's mark, and returns when the sync fails, before it clears the bytes. The listing reads the mark from the page cache, and the search goes by the listing. A deletion of series has the same mistake.
- **Fix:** A part counts until its deletion has succeeded, whatever a listing shows. A start remembers the packs whose gaps it could not clear, and each search tries those again and names them. See [the design](../confirming-an-erasure.md).
- **Test:** `TestATenantIsFoundInAPackThatCannotBeSynced` and `TestAStartRemembersAPackThatItCouldNotClear`.
