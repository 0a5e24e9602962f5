# `expire --superseded` deleted the last copy of rows that the cluster had lost

- **Found by** an independent test, on real processes. No release has it.
- **How it showed.** The cluster had lost rows, and an operator had accepted that. Only a backup from before the upgrade had them. The first backup of the new history was `whole`, and `expire --keep 1 --superseded` deleted the old one and exited 0. The manual gives that command for freeing room, and for being rid of a purged tenant.
- **Cause.** An expiry looked for last copies only within one history, and a new history takes none from an old one.
- **Fix.** A superseded history stays in full while any of its files has writes in the gaps of the place's newest backup. The command then exits 1, and names the files.
- **Cost.** Purged rows stay with it, until the lost ones have been restored and backed up, or their days expire. Rows that a site lost by being put back are in no gap, and have [a rule of their own](expire-superseded-before-the-restore.md).
- **Test.** `TestASupersededHistoryStaysWhileItHasALastCopy`.
