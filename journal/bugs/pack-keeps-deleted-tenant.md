# A kill during an erase left a deleted tenant's rows in a pack

- **Found by** an independent test of the fixes to backups.
- **How it showed.** After a restart and a scrub the pack still had the part's bytes, and `tenants show` said `0 B` with no warning.
- **Cause.** The part's mark was synced before its hole was punched, and errors of the punch were dropped. A marked part is in no listing, so nothing came back to it.
- **Fix.** A deletion clears all the pack's gaps, with zeros if it cannot punch a hole, and succeeds only once that is synced. A start clears every pack's gaps again.
- **Cost.** Two more syncs for each packed part that is deleted, and two at a start for each pack with a gap.
- **Test.** `TestAPartThatHasLeftAPackLeavesNoBytes`.
