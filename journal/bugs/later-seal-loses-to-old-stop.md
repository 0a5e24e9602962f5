# An old clean stop proved a member whose seal was of a later start

- **Found by:** an independent test of the fix for [old disks](old-disk-keeps-its-seal.md).
- **Showed as:** unmarked answers without 400 saved rows, after control and a member were put back to that member's clean stop.
- **Cause:** the seal's later start passed for no seal at all, and the digest of the old stop then matched the old disk.
- **Fix:** a seal of a start that control has not counted voids all evidence, as one with a newer record does.
- **Cost:** None.
- **Test:** `TestRule15AnOldCleanStopProvesNothingBesideALaterSeal`.
