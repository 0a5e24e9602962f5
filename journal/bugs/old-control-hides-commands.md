# A command to an old copy of control hides earlier ones

**Found by** a review of the fix of [rebuild-forgets-commands](rebuild-forgets-commands.md), and then shown in the simulator.

**How it shows.** All of control's disks are put back to old copies, and the nodes that know better are off. Once control has given out their epochs again, an operator drains, throttles or forgets.
The answer is provisional. When the nodes return, a drain, a throttle or a `forget` that the copies lacked is gone. No row is lost.

**Cause.** Orders are compared by their version alone, and the new one is the higher.

**Not tried, for lack of time.** A disk whose orders are from another tenure, and later than the epoch that this one inherited, could count as ahead, and its orders be preferred in the rebuild.

**Test.** `TestKnownACommandToAnOldControlHidesNoEarlierOne` is expected to fail.
