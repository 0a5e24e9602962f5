# A node on which every second sync was slow was never evicted

- **Found by:** an independent test of overload.
- **Showed as:** a p99 of writes that stayed at three times the usual.
- **Cause:** slow commits only lead to a trial, which made one sync, and the quicker of the last two trials counted.
- **Fix:** such a trial makes up to four syncs, and reports their mean. It ends at the first slow one, so a disk that is slow throughout does no more work.
- **Cost:** up to three more small syncs a second, while commits are slow.
- **Test:** `TestANodeWhoseEverySecondSyncIsSlowIsEvicted`, and `TestARareSlowSyncEvictsNobody` for the other side.
