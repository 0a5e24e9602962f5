# A backup that could read neither the last manifest nor its files let them expire

- **Found by** an independent test of the fixes to backups.
- **How it showed.** After a rollback, one backup met read errors on both. Every command exited 0, and the next expiry deleted the only copy of 5,000 rows.
- **Cause.** [The fix for an unread manifest](unread-manifest-drops-last-copy.md) passed over a file whose footer it could not read.
- **Fix.** Such a backup fails, and names the file.
- **Cost.** With a manifest and a footer damaged for good, backups fail until that file is moved away.
- **Test.** `TestABackupFailsIfItCanReadNeitherTheLastManifestNorItsFiles`.
- **A second way.** A backup that lists a gap still finishes, and an expiry kept the file only while a gap covered it. The manifest now names such files. An expiry keeps them, and each later backup tries them again.
  A file that is damaged for good makes `expire` exit 1 until it is deleted or its day is purged. Test: `TestAnUnreadLastCopyOutlivesABackupWithAGap`.
