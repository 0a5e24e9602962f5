# A damaged manifest revived a purged tenant

- **Found by** an independent test of backups.
- **How it showed.** With a bit flipped in the newest manifest, a restore of the backup before it gave all the tenant's rows and said nothing.
- **Cause.** The search for the newest deletions passed over damaged manifests.
- **Fix.** It fails instead, and the restore names `--include-deleted`. A partial backup may have come through a node that was cut off, so its deletions give way to an earlier backup's of a later version.
- **Cost.** Until the next backup, a restore into another cluster needs that flag.
- **Test.** `TestAnUnreadManifestStopsOnlyWhatNeedsIt`, `TestAPartialBackupWithOldPoliciesRevivesNobody`.
