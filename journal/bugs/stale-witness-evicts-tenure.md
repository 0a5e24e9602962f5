# A node that missed a rebuild exited, although witnesses knew its control

**Found by** an independent test of the fix of [absent-old-disk-keeps-its-proof](absent-old-disk-keeps-its-proof.md), which brought it.

**How it showed.** Control had restarted nine times, and one node had missed the last. Control then lost its disk. A healthy node that was paused over the rebuild exited, and refilled at its next start.

**Cause.** A rebuild names eight earlier tenures, and put those of the last witness by name first. A stale witness's list pushed out the latest tenure.

**Fix.** The witnesses are taken in the order of their tenures' ranks.

**Cost.** None.

**Test.** `TestAWitnessThatMissedATenureDoesNotHideItFromTheRebuild`.
