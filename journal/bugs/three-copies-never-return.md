# After a zone's outage, one evicted node kept rows in two zones

- **Found by:** an independent test on real processes.
- **Showed as:** `three_copies` stayed false for hours with all nine nodes up.
- **Cause:** that of [the stand-ins that stayed](stand-ins-stay-in-two-zones.md), and a second one that showed only once they moved. A stand-in leaves older rows to the member that it awaits, for as long as that answers. The evicted member answered but never had the rows of the outage, which stayed on the first stand-in in the wrong zone.
- **Fix:** a stand-in copies at once, at the throttle, whatever is held by a former holder that is not awaited.
- **Cost:** a shard's open days are copied to its stand-in if another of its seats moves meanwhile.
- **Test:** `TestAZoneThatReturnsWithAnEvictedNodeHasItsCopiesAgain`.
