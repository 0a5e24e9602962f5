# A look-up or query of a long series held its whole day

- **Found by:** an independent test of [the fix for long series](long-series-memory.md).
- **Showed as:** 330 MiB or more for a list of metric names, and 670 MiB for a query that ended in a 422, on nodes with a budget of 256. One series had 328 MiB in a day.
  A hedge took the peers as far, so under a container's limit all three could be killed. Another test got 487 MiB from an ordinary histogram over 89 days (`many-days-series-memory`).
- **Cause:** a scan's task held one block of each source, and was granted any size. A long series has a source for each of its blocks. A series was decoded whole before any limit was applied.
- **Fix, for blocks:** where they would pass a sixteenth of the memory for scans, a block's last series stays in the file (`part/unheld.go`). The block is verified once as a stream,
  which leaves a checksum for each 64 KiB, and pages are read and checked as they are needed.
- **Fix, for rows:** a scan decodes a mebibyte at a time, and ends when a series passes the size of a page. The asker then asks again. Each node asks for one such page at a time, and scans one.
  Past an eighth of the budget a query gets a 422, and an export [goes on in stretches of time](exports-hold-long-series.md).
- **Cost:** a query that one replica evaluates is refused at 2 million rows of one series with a budget of 256 MiB, and at 33 million with the default. It used to take any memory.
  A page with a series of over 1/128 of the budget is begun twice, and read on one core. Messages gain two fields.
  It also caused [long-head-query-quadratic](long-head-query-quadratic.md).
- **Rejected:** a limit of a quarter of the budget. With 18 requests at once at an eighth, nodes of 256 MiB already reach 172 beside the program.
- **Result:** the requests above peak at 69 MiB.
- **Tests:** `TestKnownALookUpOfALongSeriesKeepsToTheBudget`, `TestASeriesThatCannotBeHeldIsRefusedByASelectionAndStreamedInStretches`, `TestAnUnheldBlockHasTheSameRows`,
  `TestDamageToAnUnheldBlockIsFoundWheneverItComes`.
