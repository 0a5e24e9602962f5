# A hung read of the log at the only source stopped a heal

- **Found by:** an independent test of the store.
- **Showed as:** a node that asked for writes by id every 10 s, though the source had them in sound parts.
- **Cause:** only segments that a start had opened were read with a time limit. So one that the process had written was never distrusted, and stayed on offer.
- **Fix:** those have the same limit.
- **Cost:** a goroutine and a copy for each write that is read from the log for a peer.
- **Test:** `TestALogThatHangsAtTheOnlySourceDoesNotStopAHeal`.
