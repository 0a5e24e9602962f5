# An expiry kept every backup without saying why

- **Found by** an independent test of backups.
- **How it showed.** Over one whole backup and four partial ones, `expire --keep 2` kept all five and exited 0.
- **Cause.** Only damaged backups counted as a reason.
- **Fix.** Partial ones do too, while fewer than `--keep` are whole.
- **Cost.** None.
- **Test.** `TestAnExpirySaysWhyPartialBackupsMakeItKeepAll`.
