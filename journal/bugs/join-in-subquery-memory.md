# A window over a join took a node past its memory

- **Found by** an independent test of queries. b277ae0 has it too.
- **How it showed.** A graph of `sum_over_time((weight * on(job) group_left latency)[6h:6m])`, over 60 pods that follow each other with buckets of their own, took a node of 256 MiB to 379.
- **Cause.** A series of the join was taken to have the buckets of one series of the repeated side. In the course of time it has those of all that match it.
- **Fix.** `combine` bounds all of a series' buckets by those of all its matches, and by the union of that side's. The node peaks at 56 MiB.
- **Cost.** Such a graph takes more stretches, or its subquery is computed first.
- **Not tried.** One-to-one joins and `label_replace` can also make one series of several that follow each other. [That was fixed later](one-to-one-join-in-subquery-memory.md).
- **Test.** `TestAWindowOverAJoinIsChargedForAllTheSeriesThatItTakesFrom`.
