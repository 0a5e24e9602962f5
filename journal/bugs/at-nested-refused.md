# A graph with an `@` in nested subqueries can be refused

- **Found by** an independent test of queries. It came with the fix of [join-chunk-misplaces-at](join-chunk-misplaces-at.md).
- **How it shows.** A graph at a step of 10 s, of 4,000 series divided by `scalar(max_over_time(max_over_time((load - load @ start())[1h:1h] @ end())[1h:1h]))`, gets a 422 from a node of 256 MiB.
- **Cause.** No stretch may begin where [the engine would misplace the inner `@`](stretches-move-an-at.md). With nested subqueries that holds for a whole step of the outer one, which is 360 of this graph's. They must fit at once.
- **Fix.** That of [at-first-step-mixed](at-first-step-mixed.md), after which a stretch may begin at any step.
- **Test.** `TestAGraphWithAnAtInNestedSubqueriesIsEvaluatedInStretches`.
