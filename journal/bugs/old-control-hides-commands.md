# A command to an old copy of control hid earlier ones

**Found by** a review of the fix of [rebuild-forgets-commands](rebuild-forgets-commands.md), and then shown in the simulator.

**How it showed.** All of control's disks were put back to old copies, and the nodes that knew better were off. Once control had given out their epochs again, an operator drained, throttled or forgot.
The answer was provisional. When the nodes returned, a drain, a throttle or a `forget` that the copies lacked was gone. No row was lost.

**Cause.** Orders were compared by their version alone, and the new one was the higher.

**Fix.** The orders list the last 16 controllers that gave them a version, and each one's last (`internal/control/wire/orderlog.go`). A node whose version is not on control's list shows that control is behind.
The rebuild takes that node's orders, and repeats the drains and the throttle that control was given after the two lists part.

**Option that lost.** Having commands wait until half the shards are confirmed, as changes to tenants do. A `forget` is how that wait is ended, so it cannot be held up by it.

**Cost.** Up to 300 bytes in control's head and on each node. Versions from before the list's first entry are still compared by number.

**Also.** A `drain` that waited replaced its `provisional` warning with its last line. It now shows the warning at once, asks again at the end, and repeats it if it still holds.

**Tests.** `TestACommandToAnOldControlHidesNoEarlierOne`, `TestOnlyWhatAnOldControlWasToldSinceItCameBackOverrulesTheNodes`, `TestANodeThatMissedTheCommandsOfManyControllersIsNotAhead` and
`TestADrainThatHasEndedSaysIfItIsStillProvisional`. `TestRule15MembersThatHaveLeftAShardDoNotVouchForItAgain` no longer repeats its `forget`. The first now gives the old control away, so
the clause that it was written for has a story in which no command follows the copy.
