# With the newest manifest gone, the backup before it passed for the newest

- **Found by** a review of the code.
- **How it showed.** `verify` exited 0. A restore took the earlier backup, exited 0, and brought back the tenants that had been deleted since.
- **Cause.** Only a manifest or a `.begun` file made a backup.
- **Fix.** The newest `.done` file makes one too, which is damaged if it has no manifest. The next backup that finishes ends that, so a damaged manifest can still be deleted by hand.
- **Earlier releases** wrote no `.done`. But they wrote `.begun` before any rows, and deleted it only at the end, so files of rows without it show a backup that finished: `TestAnEarlierReleasesNewestBackupIsDamagedWithoutItsManifest`.
  One that copied no rows leaves no byte behind, which [the guarantees](../../docs/guarantees.md) state.
- **Test.** `TestTheNewestBackupIsDamagedWithoutItsManifest`.
