# With `--machine`, some nodes had one watcher or none

- **Found by:** an independent test on real processes.
- **Showed as:** an unreachable node was never evicted, and two healthy keepers were never given a shelf. Of three machines with twelve disks each, 76% of the sets of names had such a node.
- **Cause:** each node watched the next four in a ring, and skipped its own machine. So a node that followed several of its own machine was watched by few.
- **Fix:** each node is watched by the four nearest before it on other machines, and whom a node watches follows from that.
- **Cost:** a node may watch up to 15 others on machines of twelve disks. It still calls one in each tick, so it notices a fault of theirs later.
- **Test:** `TestEveryNodeIsWatchedFromOtherMachines`, over 500 drawn rosters.

This was reported as `unwatched-keeper-gets-nothing`.
