# Under a control of 0.7.0, a repeated purge still erased a reopened tenant

- **Found by** an independent test of [the first fix](repeated-purge-erases-reopened-rows.md).
- **How it showed.** `repeat-purge` said only `unknown action 7`. After `delete --now` in its place, the restore exited 0, and the next backup took the last copy.
- **Cause.** That control lists no reopenings, and no list passed for no overrun.
- **Fix.** A later deletion counts as a repeated one unless the rule lists the first one's floor. The refusal says to upgrade first.
- **Cost.** A true second deletion under such a control also begins a new history, and fails a restore of the backups from before it.
- **Test.** `TestADeletionThatAnEarlierControlMayHaveRepeatedCostsNoLastCopy`.
