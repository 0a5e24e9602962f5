# A graph changed its values at the end of its first stretch

- **Found by** an independent test of queries. b277ae0 has it too.
- **How it showed.** A graph of 6 hours with `max_over_time((load - load @ start())[21620s:1m] @ end())` had Prometheus's values for 181 steps, and others for the rest. A larger node gave Prometheus's for all.
- **Cause.** The subquery begins at the graph's first step, where [the engine misplaces the inner `@`](stretches-move-an-at.md). Only the first stretch began there.
- **Fix.** Such a query is evaluated whole, so its answer does not depend on the node's memory.
- **Cost.** It gets a 422 if it does not fit whole, and otherwise has Prometheus's mistake at every step. That includes queries whose subquery was computed first, which had escaped the mistake.
  A subquery that is one step longer has neither cost.
- **Went wrong.** At first that also took in a subquery whose own `@` is at that step, which misplaces nothing. Random queries showed the needless refusal.
- **Test.** `TestAGraphThatBeginsWhereAnAtIsMisplacedIsEvaluatedWhole`.
