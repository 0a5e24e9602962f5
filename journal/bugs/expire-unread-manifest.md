# An expiry deleted the rows of backups that it kept

- **Found by** an independent test of backups.
- **How it showed.** One `stat` of a manifest failed during `backup expire`. It exited 0, and the newest backup then restored 240 of 960 rows.
- **Cause.** The unknown size was read as 0 bytes, so the manifest failed its checksum. A damaged manifest was skipped, and its files passed for garbage.
- **Fix.** A listing or a read that fails is repeated. While a manifest that stays cannot be read, an expiry deletes no rows, and exits 1.
- **Cost.** A manifest that is lost for good holds up the freeing of space until its backup expires, or it is deleted.
- **Test.** `TestExpiryDeletesNoRowsWhileAManifestThatStaysIsUnread`.
