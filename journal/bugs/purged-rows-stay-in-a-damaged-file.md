# A damaged file keeps purged rows (open)

- **Found by** the simulator, in the storms that delete tenants.
- **How it shows.** A part is unreadable on every node, and its loss is accepted. A tenant with rows in it is then purged. The file stays, and `tenants show` goes on naming it. For series, `clean_tombstones` never succeeds.
- **Cause.** A node keeps an unreadable file for as long as an accepted loss may be in it, and cannot rewrite what it cannot read. Deleting it would give up what may be the last copy of other rows.
- **A possible fix.** A command with which an operator gives up such files.
- **Test.** `TestKnownADamagedFileKeepsNoDeletedTenant`. The storms excuse these files.
