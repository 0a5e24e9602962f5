# After one accepted doubt, `backup expire --keep 1` exited 1 every night

- **Found by** an independent test of backups. It came with [an earlier fix](unread-manifest-drops-last-copy.md), and was never released.
- **How it showed.** The expiry kept the day before's backup, as the only copy of rows on hidden days, for as long as the retention. Nothing was lost.
- **Cause.** An accepted doubt is a gap over all earlier days, and each night one more is hidden. The expiry did not ask whether the newest backup has those rows, which it does since backups list the files of hidden days.
- **Fix.** The older backup stays only for writes that the newest lacks in sound files.
- **Cost.** Once the older backup has expired, the last copies of hidden days can be restored only into their own cluster, until a backup follows a longer retention.
- **Tests.** `TestAnAcceptedDoubtFailsNoNightlyExpiry`. `TestALastCopyOutlivesARetentionThatIsShortenedByMistake` expected the needless refusal, and now checks that the files stay.
  `TestABackupStaysWhileOnlyItListsTheLastCopiesOfHiddenDays` and `TestAnUnsoundFileOfTheNewestBackupStandsForNoHiddenDay` check the refusal where it is needed.
