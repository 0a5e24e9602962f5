# A heal of native histograms took three times the memory budget

- **Found by:** an independent test of repair.
- **Showed as:** with a budget of 256 MiB, the two healthy sources took 741 and 489 MiB, and the damaged node 537.
- **Cause:** a fetch by write id was bounded in rows, at an assumed 12 bytes each. A row may have 64 KiB.
- **Fix:** `ReadWrites`, a refill and a call are bounded in bytes (`Store.LogReadBytes`), and a reply in its labels too. An offer gives the writes' size in the log, and the plan goes by that.
  The queue of a link to a replica had the same mistake: a large row now counts as several.
- **Cost:** a call by id brings at most 1.8 MiB with a budget of 256 MiB, so such a heal takes more cycles. A peer that lags by 32 MiB of histograms is left to repair.
- **Result:** the same heal peaks at 107, 84 and 229 MiB.
- **Tests:** `TestKnownAHealOfHistogramsKeepsToTheBudget`, `TestTheLogIsReadInBytesAndNotInRows`, `TestALinkIsBoundedInBytesToo`.
