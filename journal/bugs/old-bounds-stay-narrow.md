# Time bounds that an earlier release saved too narrow can stay so

It is what is left of [cut-log-narrows-times](cut-log-narrows-times.md), and was found by a review of the code.

**How it shows.** A node has saved a write at the time of its neighbours. If every member that a query polls has such bounds or lacks the write, the query does not ask for it.
A loss of its rows then goes unmarked at their true time.

**What mends it already.** The node had lost that write with the end of its log, so repair fetches it. A fetch merges the source's bounds, and a write from a log brings its own
(`TestARepairWidensTimeBoundsThatAreTooNarrow`). Bounds stay narrow if no copy was left to fetch, if the source's are narrow too, or if the rows came back in a file that a scrub adopted.

**What was tried.** The scrub compared the earliest and latest time of each block with the bounds of the block's writes. If none could be at that time, it gave them all the whole day.

| The write | Was it mended? |
|---|---|
| Is in a part, and no other write of its block is at its time | Yes |
| Is in a part, beside another write at that time | No. Rows do not say which write they came in, so the part is the same as if the bounds were true |
| Is in no part | No. Nothing is left that has its time |

It was left out. Rows that are in a part are read whatever their bounds, so the harm is in the last case. In steady use a block has writes at every time, which is the second.
And on a closed day the keepers have the parts, while the members' bounds decide.

**Fix.** Narrow bounds look like true ones, so none from before the fix are trusted. The first start on an index of release 0.6.0 or earlier stores that index's last day.
Every start then gives the whole day to all writes up to it. Widening only once would let a peer that is not yet upgraded hand narrow bounds back.
An older build drops the stored day when it rewrites the index, and the next upgrade then distrusts more days, which is the safe side.

**What that left open.** A node that starts empty has no last day, so it trusted whatever a peer of 0.6.0 sent it. A test reproduced that for a catch-up and for a fetch.
It also found a sibling: a node that was rolled back, and took narrow bounds as 0.6.0, kept its old stored day unless the index had been rewritten meanwhile.

**The rule.** Bounds count only if the store that they come from says that it widens. Cells, offers and salvaged rows carry `Trusted` for that, and without it their writes get the whole day.
A start of 0.6.0 voids the stored day, and its mirror is widened too. 0.6.0 is no longer asked to sift a part by time, which it would do by the same bounds.
Distrusting every peer until `upgrade finish` would have needed no field, but an answer can be used after the finish that was given before it, and an old `stemma salvage` can run at any time.

**Cost.** On those days a missing write refuses queries of its whole day, and no longer of its 15 minutes. That includes the day of the upgrade. A repair or a backup of a part of such a day may copy more.
It ends when the days expire, and not never, as this page once said. A start whose damaged index has lost the stored day distrusts all the days that it has.

**Tests.** `TestAStartWidensTheTimeBoundsOfAnEarlierRelease` has all three cases. `TestOnlyTheDaysOfAnEarlierReleaseAreWidenedAtEveryStart` has the rest.
The three tests after it in `store/bounds_test.go` fail without the rule.
