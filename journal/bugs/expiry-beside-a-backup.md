# An expiry and a backup that ran together could fail each other

- **Found by** a stress test of backups and expiries.
- **How it showed.** Of about 150 backups, five failed at a rename. One expiry called a sound manifest damaged, and kept everything.
- **Cause.** An expiry clears unfinished files if it has seen no backup under way, and one may just have begun. An overtaken backup writes its manifest again, which was then read by its old size.
- **Fix.** A file that vanishes unfinished is written again. A manifest that fails is read again by a new listing.
- **Cost.** None.
- **Test.** `TestABackupOutlastsAnExpiryThatClearsItsUploads`, `TestAManifestThatIsWrittenAgainIsNotDamaged`.
- **Tried first.** With two reads and no check of the listing, `TestBackupsAndExpiriesAtOnce` showed two passing errors taken for damage.
