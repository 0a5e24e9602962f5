# A window over a one-to-one join can take a node past its memory

- **Found by** an independent test of the fix of [its sibling](join-in-subquery-memory.md).
- **How it shows.** A graph of `sum_over_time((weight * on(job) latency)[6h:6m])`, over 100 jobs whose 60 pods follow each other with buckets of their own, took a node of 256 MiB to 341.
- **Cause.** A series of the join is taken to have the buckets of one pod. In the course of time it has those of all. By the code, `label_replace` can do the same.
  An outer `group_left` over a window over any join has the same cause: the size of what it repeats is still one pod's. That took the node to 366 MiB, and b277ae0 to 449.
- **Not chosen.** Either side of any such join can merge series, so a sound estimate would refuse many ordinary queries.
- **Fix.** A subquery that reads histograms is always computed by itself, and charged for the points and buckets that it really has.
- **Cost.** The engine is started once more for each such subquery, and its points are copied once. A step whose points do not fit gets a 422.
  A day's graph of one over 10 series of histograms took 213 to 268 ms in three runs, and 197 to 226 before.
- **Test.** `TestAWindowOverAOneToOneJoinIsChargedForAllTheSeriesThatItTakesFrom`. Its first form only sampled the heap, and could miss the peak. It now also requires the refusal of a step that cannot fit.
  With the collector stopping the world, 0.6.0 fails it with 80 MiB of a budget of 16.
