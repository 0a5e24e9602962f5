# A start deleted the intact inputs of a merge whose output was damaged

- **Found by** an independent test of every path that deletes a copy.
- **How it shows.** Saved rows become a hole for good, although an intact copy was on the disk at the start. `stemma salvage` of such a disk says that it "has no rows that the cluster lacks".
- **To repeat it.**
  1. Start three nodes with `--keep-log 1s`. Write and flush four times, and wait for the log to go.
  2. Run `stemma compact` on one node, and kill it when the output is committed and the inputs are not yet deleted. A delay in `unlinkat` makes that moment longer.
  3. Flip a bit in a block of the output. Empty the other two nodes' disks, and start all.

  All four inputs are deleted, and all rows are a hole. If the output is removed instead, the inputs are adopted and every row is back.
- **Cause.** For a file that the index has removed, `Store.adopting` and `mayOutliveCover` take any listed part with the right size as its cover, without reading it. From reading, the rechecker's listing, `dropCovered` and `discard` trust unread parts in the same way.
- **Fix.** Such a file stays until the parts that cover it have been [read back](../reading-back.md), and is adopted if they are bad. A salvage waits for that, and a start does not.
- **Cost.** After a crash, the outputs of the last merges are read once in the background.
- **Test.** `TestAStartKeepsTheInputsOfADamagedMerge`.
