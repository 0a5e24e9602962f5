# One unreadable manifest stopped every backup command

- **Found by** an independent test of backups.
- **How it showed.** `list`, `create`, `verify` and `expire` all exited 1 with the read error.
- **Cause.** Only a bad checksum counted as damage.
- **Fix.** A manifest that cannot be read three times running, while the place can be listed, makes its backup `damaged`. A new backup builds on an older one. Expiry and restore treat what it may say as [unknown](expire-unread-manifest.md).
- **Cost.** None.
- **Test.** `TestAnUnreadManifestStopsOnlyWhatNeedsIt`.
