# A purge that only an unfinished backup had let another backup end a restore's marks

- **Found by** `TestMarkSeeds`, seed 918276807, once in 20,000 fresh seeds.
- **How it showed.** A tenant was purged, a backup was interrupted, and the site was rolled back to before the purge. A restore of that place was interrupted too.
  A backup from after the purge, in another place, then ended its marks, and the tenant's rows were missing with no mark, though the first restore would have given them.
- **Cause.** A restore takes another history's last manifest together with the files of later, unfinished backups, and with their purges. All of its marks were then named as "what the purge has left",
  which any backup from after the purge has. But the manifest's own files still had the purged rows.
- **Fix.** If the later files add a purge, the purged tenants' marks are named after that history's last backup, as they are for a deletion of series.
- **Cost.** Only a restore of that history ends those marks, or `restore --abandon`.
- **Test.** `TestAPurgeThatOnlyAnUnfinishedBackupHasEndsNoMarkOfTheOlderFiles`.
