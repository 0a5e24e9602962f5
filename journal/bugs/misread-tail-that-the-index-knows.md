# A misread end of the log is cut off if the index names its writes (open)

- **Found by** an independent test of every path that deletes a copy.
- **How it shows.** A start truncates a log segment whose end reads as zeros for a moment, although the node has a seal. If that was the last copy, its rows are a hole for good.
- **To repeat it.**
  1. Start three nodes with seals, stop one, and write.
  2. Flip a bit in the `index` of a second node. Kill control, write some more, and scrub that node, which rewrites its index with every write that it knows.
  3. Kill both nodes, and empty the other's disk. Put zeros over the later writes in the scrubbed node's segment.
  4. Start all. The segment is cut at the zeros, so putting the bytes back cannot help.

  Without the flipped bit, the segment is kept, and the rows return with the bytes.
- **Cause.** `Begin` keeps a doubtful tail only if control counts more commits, or if `BehindSeal` finds that the seal knows writes that the disk does not. Here the index knows them all, though neither a part nor the scanned log holds them.
- **A possible fix,** not tried. Also call `doubtTails` when writes that the index knows are not held.
- **Test.** `TestKnownAMisreadTailIsKeptIfTheIndexNamesItsWrites`.
