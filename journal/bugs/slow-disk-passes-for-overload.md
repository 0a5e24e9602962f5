# A slow disk passed for a lack of CPU

Fixed before 0.8.0, which began to shed queries for late writes.

- **Found by** an independent test of shedding, on real processes.
- **How it showed.** Three nodes of two cores took 12 small writes a second, and each sync was delayed by 400 ms. `stemma_overloaded` was 1 in 43 to 49 of 60 looks, so a heavy or lone tenant's queries were held back and could be shed.
- **Cause.** One look at the run queue stood for all the time since the last. After a pause of 350 ms it decided alone, and it came just as a sync had released its writes together.
- **Fix.** One look has a fifth of the weight at most. The same run then gave 0 of 60.
- **Test.** `TestTheWritesThatASlowSyncReleasesAreNoOverload`. The test of a starved process now looks ten times in its second, where it looked once.
