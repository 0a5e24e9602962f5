# Two slow sources took a fetch from each other for ever

- **Found by:** the simulator, in `TestSlowOrCutTransfer`, once another change had shifted its schedule.
- **Showed as:** both sources took 300 ms to answer. A small job was stopped after 100 ms and given to the other, again and again, so the replica never converged.
- **Cause:** a stopped batch is credited with the cost of a call. For a job smaller than that, each source's record outran the other's running batch (`overtake` in `internal/node/fetch/relieve.go`).
- **Fix:** a job that has been taken over is left alone for twice as long as the stopped batch had run.
- **Cost:** if the second source is slow too, the job stays with it for that long.
- **Test:** `TestTwoSourcesDoNotOvertakeEachOtherForEver`.
