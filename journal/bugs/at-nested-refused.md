# A graph with an `@` in nested subqueries can be refused (open)

- **Found by** an independent test of queries. It came with the fix of [join-chunk-misplaces-at](join-chunk-misplaces-at.md).
- **How it shows.** A graph at a step of 10 s, of 4,000 series divided by `scalar(max_over_time(max_over_time((load - load @ start())[1h:1h] @ end())[1h:1h]))`, gets a 422 from a node of 256 MiB.
- **Cause.** No stretch may begin where [the engine would misplace the inner `@`](stretches-move-an-at.md). With nested subqueries that holds for a whole step of the outer one, which is 360 of this graph's. They must fit at once.
- **Why it is open.** A shorter stretch may give wrong values. A fix would have to change how the engine places an `@`, and none was tried.
- **Test.** `TestKnownAGraphWithAnAtInNestedSubqueriesIsEvaluatedInStretches`, which is expected to fail.
