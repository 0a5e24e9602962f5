# With the newest manifest gone, the backup before it passed for the newest

- **Found by** a review of the code.
- **How it showed.** `verify` exited 0. A restore took the earlier backup, exited 0, and brought back the tenants that had been deleted since.
- **Cause.** Only a manifest or a `.begun` file made a backup.
- **Fix.** The newest `.done` file makes one too, which is damaged if it has no manifest. The next backup that finishes ends that, so a damaged manifest can still be deleted by hand.
- **Left.** Release 0.7.0 and earlier wrote no `.done`. Without its manifest, such a backup looks like one that never began.
- **Test.** `TestTheNewestBackupIsDamagedWithoutItsManifest`.
