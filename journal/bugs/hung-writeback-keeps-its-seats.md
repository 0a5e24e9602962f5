# A node whose writes of parts all hung was never evicted

- **Found by:** an independent test of [the limit on such writes](hung-write-stops-flushes.md).
- **Showed as:** new rows on two copies, and no stand-in.
- **Cause:** each attempt failed after 30 s, and a failure counted for 3 s.
- **Fix:** one that was a hang counts for as long as flushes fail.
- **Cost:** None.
- **Test:** `TestAFlushThatHungIsAFailureUntilOneEnds`.
