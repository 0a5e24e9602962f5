# A few queries with a long regular expression could kill a small node

- **Found by** an independent test. Measuring the fix found the two short expressions below.
- **How it showed.** A node with three cores and 256 MiB went past its cgroup's limit under three queries of 250 kB each. One of them takes about 125 MiB, and was charged 16 MB.
- **Cause.** A query was charged for what a compiled expression keeps, and only the count of cores bounded how many compiled at once. Two costs were not counted at all.

  | Expression | Bytes a term at the peak | Kept | Was charged |
  |---|---|---|---|
  | `x.x.x.…` | 354 | 118 | 64 |
  | `x{1,1000}`, 60 times | 464 | 96 | 64 |
  | A list of escaped host names | 98 | 39 | 64 |
  | `\pL{990}`, for which Go copies the class's table to each instruction | 7,000 | 7,000 | 64 |
  | 4,000 characters, and `[a-p][a-p](` nested 20 deep, for which Prometheus holds 256 copies at each level | About 5,000, by reading | Little | 64 |

- **Fix.** `pattern.Tally` is the one estimate, for the node that is asked and for its replicas. It is paid in two steps, since parsing an expression to measure it takes memory too, and is held for as long as the query runs, which may compile again.
  A query that needs more than the memory for queries gets a 422, and a replica refuses what only a larger node could afford. Rules have no query's budget, so a new one is held to 32 MiB, and costly ones are parsed one at a time.
- **An option that lost.** A fixed limit that suits the smallest node would refuse dashboards' long lists on every node.
- **Cost.** A node of 256 MiB refuses an expression of over about 130 kB, or 190 kB for a list of host names. Fewer such queries run at once on any node.
- **Tests.** `TestTermsCoverThePeakOfCompiling`, `TestDrawnExpressionsKeepNoMoreThanIsCounted`, `TestALongExpressionIsChargedForItsPeak` and `TestASmallReplicaRefusesWhatALargeNodeMayCompile`.
