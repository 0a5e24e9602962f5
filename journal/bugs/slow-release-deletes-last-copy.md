# A release that waited for a slow flush deleted on an old answer

- **Found by** an independent test of every path that deletes a copy.
- **How it shows.** A drained node deletes the last copy of an open day's rows, 40 s after the three other copies were destroyed.
- **To repeat it.**
  1. Start four nodes with `--keep-log 1s`. Write and flush, and then write one more row to a shard.
  2. Delay every `rename` of one of that shard's members by 70 s, have it flush, and drain it.
  3. When it logs "releasing a former copy", kill the other three nodes and empty their disks.
  4. End the delay 40 s later. The node deletes its parts.

  If the disks are destroyed before it asks the members, it keeps its copy and the rows return.
- **Cause.** `Store.Release` waits for replay and flushes between the members' answer and the deletion. `Repairer.deleteAt` then checks the epoch, the open day and the shelves, but not the answer's age. Closed days have such a limit, `ConfirmedFor` in package `keep`.
- **Fix.** Each step of a release asks the members again if their answer is over six seconds old.
- **Cost.** One more call to each member in a slow release.
- **Test.** `TestAReleaseThatWaitedForAFlushAsksAgain`.
