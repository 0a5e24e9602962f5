# A start waits for an absent node after a blackout (open)

- **Found by** `TestSeeds`, seed 80131534, at efb62420.
- **How it shows.** Of three nodes, one has been replaced by an empty machine. A blackout then restarts control and the others, and one of those stays away. The third cannot register for as long as that lasts: control "cannot rule out that its own disks are old copies".
  No row is lost and no answer is wrong. The message names the absent node, and says to start or forget it.
- **Not decided.** Such a wait is meant when too few old disks vouch for control's own. The simulator excuses some, and not this one. Whether control or the simulator is too strict here was not traced, and the seed still fails.
