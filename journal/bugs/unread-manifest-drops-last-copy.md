# A backup that misread the place dropped a last copy

- **Found by** an independent test of the fix of [verify-mark-drops-last-copy](verify-mark-drops-last-copy.md), and its kin by a review of the code.
- **How it showed.** The cluster had lost rows, and that was accepted, so only the place had them. S3 failed the reads of the only manifest during one `backup create`, and `expire --keep 1` followed. All 400 rows went.
  One 404 or one wrong read of the file did the same, and one bad block cost the file's good ones. An archived last copy kept purged rows, and the backup did not say so.
- **Cause.** An expiry deleted whatever no manifest listed, so every misjudgement of one backup was final.
- **Fix.** The expiry judges for itself. It keeps each file that has writes which the newest backup lacks in a gap, or that lies on such a day and cannot be read, and names it.
  A backup with gaps finds last copies by their footers too, and copies their intact blocks, less any purged rows.
- **Cost.** `expire` exits 1 while it keeps such a file: for a corrupt one, until its day expires or an operator deletes it. Each backup reads it again meanwhile. A last copy that no sound backup carried on is copied once.
- **Rejected.** Failing the backup would let one bad manifest stop all later ones. Listing a corrupt file would leave no backup whole, and so none would expire.
  Listing an intact file that no kept manifest names would race with an expiry that has already chosen it.
- **Follow-up.** An independent test of this fix found that the expiry counted a missing file of the newest backup as held, and deleted its intact original. It now counts only sound files.
  It also found that a kept file had lost its only manifest, so that after a lost site no restore read it. That backup now stays too, unless the file is marked damaged or cannot be looked up.
- **Hidden days.** After a retention was shortened by mistake, a backup left the hidden days out, and the expiry deleted their last copies. A manifest now has the purge line, as an optional key, and a backup with rows in its gaps on such days stays.
  It stays only if [the newest lacks those rows](doubt-fails-nightly-expire.md).
  A review of that fix found that it needed a recorded gap. There is none if no backup ran between the loss and the hiding, nor for a hole whose rows the place has.
  A backup now goes on listing the files of hidden days until they are purged, less any purged tenant's rows. An expiry takes those days for a gap, so it keeps such a file even if a backup has dropped it.
  The place holds about one more day. Keeping whole backups instead was rejected, since `--keep 1` would then exit 1 every night.
- **Tests.** `TestRowsThatNoBackupKnewToBeLostOutliveAShorterRetention`, `TestTheFilesOfHiddenDaysFillHolesAndGoWithThePurge`, `TestALastCopyOutlivesARetentionThatIsShortenedByMistake`, `TestTheBackupThatRestoresALastCopyStaysUntilAnotherHasTriedIt`, `TestALastCopyStaysIfTheNewestBackupsOwnIsMissing`, `TestALastCopyOutlivesAnExpiryThatFollowsAFaultOfThePlace`, which includes the known test's scene, `TestACorruptLastCopyStaysAndItsGoodBlocksAreCopied`, `TestACorruptLastCopyGoesWithItsDay` and `TestALastCopyKeepsNoPurgedRowsUnannounced`.
