# Restores took nodes past their memory budget

- **Found by** an independent test of backups.
- **How it showed.** Six restores side by side took nodes with 256 MiB to 364 to 409. One restore of eight 53 MB blocks from d3e39d4 took them to 470, and their backup to 313.
- **Cause.** Each command has eight slices under way, whatever their size. A node read each whole before it queued it, and no share of the budget counted them.
- **Fix.** A slice waits for a turn before its bytes come: at the called node, and in a small call at each owner. A holder withholds a long block until the caller has made room.
  A turn lapses after 10 s if the other process does not go on, so a paused command holds up no other. The same runs now peak at 113 and 171 MiB.
- **Cost.** One more small call for each slice and owner. A node with under 1 GiB takes fewer than eight slices at once. The rates were not measured again.
- **Left.** A block that is larger than the share goes alone, and still takes its size in memory.
- **Tests.** `TestLargeStepsTakeTurnsAndAPausedCommandLosesItsOwn`, `TestALongBlockGoesAlone`, `TestASmallOwnerIsSentTwoSlicesAtOnceHoweverManyRestoresRun`.
- **Also covers** `backup-of-long-series-memory`.
