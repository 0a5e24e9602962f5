# A graph can change its values at the end of its first stretch

- **Found by** an independent test of queries. b277ae0 has it too.
- **How it shows.** A graph of 6 hours with `max_over_time((load - load @ start())[21620s:1m] @ end())` had Prometheus's values for 181 steps, and others for the rest. A larger node gave Prometheus's for all.
- **Cause.** The subquery begins at the graph's first step, where [the engine misplaces the inner `@`](stretches-move-an-at.md). Only the first stretch begins there.
- **Tried.** Evaluating such a query whole made its answer independent of the node's memory. But an independent test showed that a dashboard's range of a whole day always begins at that step.
  A panel that b277ae0 answered rightly then had the engine's mistake throughout, or got a 422. That was worse, and was undone.
- **Fix.** A subquery that has an offset or an `@`, and contains an `@`, is always computed by itself. The engine then finds a selector in its place, and never meets its mistake. The search for safe steps is gone.
- **Cost.** We differ from Prometheus where it is wrong. One step of such a subquery must fit as real points, or the query gets a 422.
  A day's graph of one over 60 series took 62 to 78 ms in three runs, and 56 to 70 before.
- **Tests.** `TestAGraphThatBeginsWhereAnAtIsMisplacedIsTheSameInStretches`. `TestAnAtInSubqueriesIsTheConstantThatItReads` compares random nested queries with the same queries with a constant for the `@` term. Of 3,000 such, 225 were wrong before.
