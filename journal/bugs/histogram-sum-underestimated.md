# A join that repeated a sum of sparse histograms took a node far past its budget

- **Found by** an independent test of clients.
- **How it showed.** Four graphs of `sum(rate(latency[5m])) - on() group_right rate(latency[5m])` took a node with 256 MiB to 650. Each of 300 series had 15 of 4,000 buckets.
- **Cause.** A sum was estimated at no more than four times one term, but has the buckets of all. A join, or `@` across steps, then copies it. A join also took the average histogram of the side that it repeats.
- **Fix.** A selector notes the buckets that any of its series has, and a sum is bounded by those. The side that a join repeats counts by the stored series behind each match (`prom/repeats.go`), and `+` and `-` at both operands together.
  An aggregation that gives floats is no longer charged for buckets.
- **Cost.** Such queries run in more stretches, or get a 422 if one step or the answer is too large. The estimate of such a sum is up to about three times its size.
- **Went wrong.** A first fix bounded only the average sum of stored series. That missed a join that repeats one large group among small ones, and sums over a subquery's result.
  The second charged every result of a join, `or`, `and` or `unless` for the largest sum that there could be, and an independent test got a 422 for `sum by (pod) (rate(h[5m])) * on(pod) group_right up` over 4,000 small histograms.
- **Fixed later.** [subquery-histogram-underestimated](subquery-histogram-underestimated.md).
- **Tests.** `TestAnOperatorIsChargedOnlyForTheSumsThatItRepeats`, `TestASumIsChargedForTheBucketsOfAllItsSeries`, `TestASumOfSparseHistogramsIsChargedForAllItsBuckets`.
