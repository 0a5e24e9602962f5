# An old disk kept its proof if it missed the rebuild of an emptied control

**Found by** a review of the fix of [old-control-proves-an-old-disk](old-control-proves-an-old-disk.md), and then shown on real processes.

**How it showed.** Control and one member were put back to that member's clean stop, and the old control proved it. Control was then emptied, and rebuilt while that member could not reach it.
When it could again, it took the rebuild's count and stayed proven. While the one member that had the newer rows was cut off, 20 of 20 exports lacked a saved row, unmarked.

**Cause.** A rebuild suspected an absent node only if control had records, which showed that it was an old copy. An emptied control has none.

**Fix.** A start names the tenure that last answered it. One that missed a rebuild takes its count only if the witnesses knew that tenure. Otherwise it stops, and its next start is marked like any whose count was lost.
A witness may itself follow the old copy, which is then known. So an emptied control also suspects all absent nodes if the witnesses' tenures show a branch.

**Cost.** A node that misses a rebuild restarts needlessly if it alone had heard from control's last tenure, or if that is more than eight tenures back. Messages have one more field.

**Tests.** `TestRule15AStartThatMissesTheRebuildOfAnEmptiedControlIsNotTrusted` has a case for each half. `TestAStartThatOnlyMissesTheRebuildOfAnEmptiedControlGoesOn` shows the ordinary case.

That fix has since been replaced: [control no longer gives such a proof](../control-never-acquits.md).
