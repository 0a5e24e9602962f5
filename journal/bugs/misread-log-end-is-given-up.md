# A segment whose end was misread for seconds was deleted

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** The last sector of the only copy read as zeros at one start. The node never took the rows, although the bytes came back ten seconds later, and then deleted the file. A running stand-in lost its parked writes in the same way.
- **Cause.** The start saw the damage only because the index had the length. The next reading had no length, took the zeros for a torn tail, and cleared the mark.
- **Fix.** The segment is [kept](../kept-segments.md) until the cluster lacks nothing. A flushed segment that may have the writes of a lost part is treated in the same way.
- **Cost.** Status names a file that has mended for up to half a minute after the node has healed.
- **Tests.** `TestNoLieAboutTheLogLosesAWrite`, `TestLyingDiskSeeds`, `TestParkedWritesOutliveAMisreadEnd` and `TestTheMisreadEndOfAFlushedLogIsNoProofThatItLacksALostWrite`.
