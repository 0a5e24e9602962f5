# An old control deleted a tenant again whose deletion was undone

- **Found by:** a review of the code.
- **Showed as:** an empty, unmarked export and 403s for writes. The rows would have been purged a day later.
- **Cause:** the version of a node's rules was compared with the fleet's epoch, which one start had caught up with.
- **Fix:** it is compared with control's own version, and the rules do not change after a takeover until half the shards are confirmed. If only one unsealed disk remembers the undo, control keeps its records, and takes the undo all the same.
- **Cost:** changes to tenants wait for those shards.
- **Test:** `TestRule15AnOldControlDoesNotBringBackADeletion`.
