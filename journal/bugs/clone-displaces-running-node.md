# A clone of a node's disk stopped the running node

- **Found by:** an independent test of control.
- **Showed as:** the healthy node exiting, when a second machine started on a copy of its disk with its `--advertise`.
- **Cause:** the clone had the same disk id and address, so nobody called the holder.
- **Fix:** control calls that address whenever it still hears the node. A start that is registering is not active, so an active answer is another process, and the start is refused.
- **Cost:** one call, for a restart within a second or so of the last heartbeat.
- **Test:** `TestACloneWithTheSameAddressIsRefusedWhileTheNodeRuns`.
