# A rebuild let one old disk attest a stale record

- **Found by:** an independent test of control.
- **Showed as:** unmarked answers without 400 saved rows, and a cluster that had never heard of the node which held them.
- **Cause:** any two voters that remembered a record ended the wait for the third, although one was a disk of unknown age.
- **Fix:** only a running or sealed witness counts, until all the nodes of the shard are heard or forgotten.
- **Cost:** with control lost, one member rebooted and another away, no node can start until that returns or is forgotten.
- **Test:** `TestRule15AnOldDiskDoesNotEndARebuild`.
