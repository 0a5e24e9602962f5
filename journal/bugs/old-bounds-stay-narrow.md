# Time bounds that an earlier release saved too narrow can stay so

**Open.** It is what is left of [cut-log-narrows-times](cut-log-narrows-times.md), and was found by a review of the code.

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

**What would work.** The first start of a new release could give the whole day to every stored write. Every existing hole would then refuse queries of its whole day, for good,
on all clusters, and the index would need a mark that this has been done. That was not built.

**Test.** `TestKnownAScrubWidensTimeBoundsThatAreTooNarrow` shows all three cases.
