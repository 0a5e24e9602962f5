# A bad sector under a label stopped all flushes, and then every start

- **Found by:** an independent test of the store.
- **Showed as:** `read bucket.owner: input/output error`, until the file was deleted by hand.
- **Cause:** a damaged label counted as none, but an unreadable one never did.
- **Fix:** a local label that has been unreadable for 30 s counts as damaged. S3 and a lack of permission are still waited for.
- **Cost:** such a start takes 30 s longer.
- **Test:** `TestALabelThatStaysUnreadableIsWrittenAgain`.
