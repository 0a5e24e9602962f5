# A graph with an `@` within a long subquery was refused

- **Found by** an independent test of queries. It came with the fix of [join-chunk-misplaces-at](join-chunk-misplaces-at.md), and was in no release.
- **How it showed.** `x and topk(5, max_over_time((x - x @ start())[12h:1m] @ end()))`, over 12 hours and 2,250 series, got a 422 from a node of 256 MiB. b277ae0 answered it.
- **Cause.** The subquery begins at the graph's second step, so the shortest run of steps is two. Only a run of one could give its subqueries over half of the memory.
- **Fix.** The shortest run may, whatever its length.
- **Cost.** None known.
- **Test.** `TestTheShortestRunOfStepsMayTakeAllTheMemory`.
