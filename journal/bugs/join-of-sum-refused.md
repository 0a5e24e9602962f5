# A join with a sum of histograms of mixed scales was refused

- **Found by** an independent test of queries. It came with the fix of [histogram-sum-underestimated](histogram-sum-underestimated.md), and was in no release.
- **How it showed.** `weight * on(job) group_left sum by (job) (rate(latency[5m]))` over 5,000 pods with scales from 3 to 8 got a 422 from a node of 1 GiB. b277ae0 answered it with a peak of 45 MiB.
- **Cause.** A sum's bound has the buckets of every scale, and the join repeats it for each pod. The real sum has only the coarsest scale among its terms, but which terms a step has cannot be told in advance.
- **Fix.** If one step would take over a quarter of the memory that is left, the side that a join repeats is computed first, as a large subquery is. The join is then charged for the sizes that it has.
- **Cost.** Such a side is held for many steps at once, and copied once more.
- **Test.** `TestAJoinIsChargedForTheSizeThatItsSumsHave` compares the answers with those of a node that evaluates them whole.
