# The result cache kept the rows of a write that no longer existed

- **Found by:** an independent check of recorded requests.
- **Showed as:** a failed write was read on its one replica, which then lost its disk. Cached panels kept its rows after convergence.
- **Cause:** a result was checked only for writes that it lacked. A scan also reads writes that no poll has named: all those of a head, and those that arrive while it
  runs.
- **Fix:** a result records every write of which it may have a row. The steps of any that is not owed are computed again, for its whole day if nobody knows its times. So
  a reused step has only rows that are owed, and that is what an outer result is told. The key has the release.
- **Cost:** a refresh asks for the times of one more day when writes have left its window. Three optional fields. A result that a node of 0.7.0 keeps is a miss. A replica
  of 0.7.0 does not name the writes that arrive during its scan.
- **Test:** `TestTheStepsOfAVanishedWriteAreReadAgain`, `TestAWriteThatCameDuringAScanMayVanishToo`, and the story `TestAPanelForgetsAWriteThatHasVanished` with a planted
  bug.
- **Not chosen:** keeping a result while some member knows all its writes. A member can know an unsaved write whose rows it has lost.
