# A log that filled the disk started no flush

- **Found by:** a review of the code.
- **Showed as:** a node that refused writes until its next routine flush, up to ten minutes later, though a flush would have made room.
- **Cause:** heads were cut only when the reserve fell short. If the log's own write met the full disk first, the reserve was still whole.
- **Fix:** that failure cuts the heads too.
- **Cost:** smaller parts while the disk is full.
- **Test:** `TestALogThatFillsTheDiskIsFlushedAtOnce`.
