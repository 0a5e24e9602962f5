# A damaged file keeps purged rows (open)

- **Found by** the simulator, in the storms that delete tenants.
- **How it shows.** A part is unreadable on every node, and its loss is accepted. A tenant with rows in it is then purged. The file stays, and `tenants show` goes on naming it. For series, `clean_tombstones` never succeeds.
- **Cause.** A node keeps an unreadable file for as long as an accepted loss may be in it, and cannot rewrite what it cannot read. Deleting it would give up what may be the last copy of other rows.
- **Fixes that were weighed,** and not built. Letting the purge take the file is [an earlier bug](purge-takes-a-misread-log.md), since a reading may be wrong and the file good.
  Copying out the other tenants' blocks fails since their bounds and checksums are in the footer. Taking only files that lie within the purged tenant's keys leaves the two at its edges, so the purge would still not end.
  One of two promises has to give way, and only an operator can say which. Deleting the file does that, as `TestDeletingADamagedFileByHandEndsAPurge` shows.
- **Test.** `TestKnownADamagedFileKeepsNoDeletedTenant`. The storms excuse these files.
