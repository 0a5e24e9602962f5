# Extents beside claims

**Problem.** A want must be answered when its part exists nowhere in that shape. Walking the claims for each want is the obvious
way, and its cost grows with wants times history.

## Options

From the design study's scratch model, with 4,000 claims, eight deep, and 256 wants:

| Option | Time |
|---|---|
| Rescan the catalog for each want and each part | 3.97 s |
| Walk for each want | 146 to 303 ms |
| One counting pass for the whole batch | 0.14 to 0.18 ms |
| Parts carry their roots and key range | 0.008 to 0.44 ms |

So speed alone did not decide it. Claims alone said "not covered" when one replica held [0,50) of a part and another [25,100) from
a rival split, and replicas that compact on their own make such rivals all the time. Extents say "covered"
(`TestRivalSplitsCoverTogether`). Claims stay, as the proof that travels with a cover and as the explanation for an operator.

Measured on the real code (`go test -bench . -cpu 2 ./internal/core/lineage`, median of three, shared AMD EPYC machine):

| | Time |
|---|---|
| All 256 wants in one sweep, 1,024 picks, and a chain of all 4,000 claims | 1.0 ms |
| A walk for each want | 356 ms |
| The sweep at ten times the size | 16 ms |
| Deriving every extent from the 4,000 claims | 9 ms |

The sweep is slower than the study's figure. It also chooses picks by key and copies out the chain, and the chain is a quarter
of its time. Ten times the size takes sixteen times as long, not ten.

## Fragmentation

The feared cost was id sets that break into many runs. One stream, four hours at a write a second, with random drops:

| Dropped | Runs | Encoded | Subtracting it |
|---|---|---|---|
| none | 1 | 45 B | 0.13 µs |
| 1% | 125 | 331 B | 1.4 µs |
| 30% | 3,005 | 6,053 B | 46 µs |

That is small enough for plain sorted runs; a compressed bitmap was not built. The real cost is repair amplification, which the
first draft of the design had missed.

## Choosing a cover

| Option | 500-way split | Beside a stale ancestor |
|---|---|---|
| Subtract whole extents from the want, cheapest first, with a fast path for disjoint parts (23ee04f) | 0.23 ms | 14.8 ms |
| Sweep the keys, and choose among the few parts at each stretch (ecc2c7a) | 0.17 ms | 0.25 ms |

The wrong guess was that overlap is rare enough to be slow. One stale part turns the fast path off, the want then shatters into
hundreds of spans, and every query would pay until the next merge. The sweep has one path, and prices a part at each key rather
than on average.

## Can the tests fail?

Bugs planted one at a time, and the random history at which `TestRandomHistories` caught each:

| Bug | History |
|---|---|
| An output is not clipped to its keys | 1st |
| A fold keeps the roots of only its first output | 3rd |
| A fold forgets a part that a kept claim reads | 5th |
| Redundant picks stay in a cover | 4th |
| The index of wants misses a run nested in a longer one | 14th |

## What the result costs

These are medians of three runs of `go test -run '^$' -bench . -cpu 2 ./internal/core/lineage`, on a shared AMD EPYC machine.

| Benchmark | Work | Time |
|---|---|---|
| `AnswerWants` | 256 wants from 4,000 claims, eight deep, and 1,000 live parts; chains included | 0.63 ms |
| `WalkPerWant` | The same, by walking the claims for each want | 260 ms |
| `TenTimesTheWants` | 2,560 wants, 40,000 claims, 10,000 live parts | 8.5 ms |
| `CoverWideGroup` | A part from its 500-way split, beside a stale ancestor | 0.14 ms |
| `Replay` | Deriving every extent of 4,000 claims | 4.1 ms |
