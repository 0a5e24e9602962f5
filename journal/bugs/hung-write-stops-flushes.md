# One file whose write hung stopped all flushes

- **Found by:** an independent test of the store.
- **Showed as:** a node that flushed nothing for 80 s, logged nothing, and was `ok`.
- **Cause:** a flush waits for its parts and its label file with no time limit, and one flush runs at a time. A hung write also kept its place at the disk's gate.
- **Fix:** each call to the kernel for a file of background work has 30 s. Waiting for the budget does not count. The file is then given up, as after any other error. That covers flushes, merges, repairs, label files and checkpoints.
- **Cost:** a goroutine for each piece that is written. A disk that stalls for over 30 s has its unfinished files written again.
- **Test:** `TestBackgroundWorkGivesUpAFileWhoseWriteHangs`.

Creating and renaming a file still have no limit. Those hang with the whole directory, which the trial of the disk reports.
