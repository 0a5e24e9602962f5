# A hidden day keeps a purged tenant's rows in a superseded history

New in 0.7.1, and kept as the cost of [a fix for lost data](superseded-expiry-drops-hidden-day.md).

- **Found by** an independent test of the fixes to backups.
- **How it shows.** A cluster with a hidden day is upgraded from 0.6.0, purges a tenant, and is backed up. `expire --superseded` exits 1 and keeps the old history, with that tenant's rows. A restore can say that it took rows from that history, though it took none.
- **Cause.** A new history has no files of hidden days, so the old one may have their only copy.
- **Fix.** None. The message and the manual now give the reason. It ends when a backup follows that day's purge.
- **Test.** None has the upgrade. `TestASupersededHistoryStaysForTheRowsOfAHiddenDay` shows the refusal and its end.
