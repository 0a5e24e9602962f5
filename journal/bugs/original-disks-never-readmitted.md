# Original disks were kept out for ever while most nodes were down

- **Found by:** an independent test of control.
- **Showed as:** two of three nodes waiting without end for their successors to have been quiet for 15 s.
- **Cause:** control restarts every node's timer while under half are live, and that wait used the same timer.
- **Fix:** it has its own, which only a pause of control restarts.
- **Cost:** None.
- **Test:** `TestOriginalDisksComeBackAlthoughMostNodesAreDown`.
