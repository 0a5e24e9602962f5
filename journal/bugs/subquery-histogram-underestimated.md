# A window of a subquery repeated a large histogram for more than it was charged

- **Found by** a review of the code.
- **How it showed.** `last_over_time(h[1d:1m])` over 2,001 steps took 42 MiB or more of a budget of 16. One series had a single histogram of 3,000 buckets, and another an empty one every minute.
- **Cause.** The estimate had the average histogram of the subquery's points, in which a short-lived series hardly counts. The function then gives that series a point at every step.
- **Fix.** Inside a subquery, selectors, sums and joins take the greater of the average over points and that over series.
- **Cost.** A subquery whose short-lived series have the larger histograms is estimated higher, so it is sooner computed first, in stretches, and charged for the points that it has.
- **Tried before.** Counting each step that a series lacks at the largest histogram. [That kind of bound](histogram-sum-underestimated.md) has refused ordinary queries.
- **Tests.** `TestASubqueryIsChargedForTheHistogramsThatItsWindowsRepeat`, and for ordinary queries `TestASubqueryOverHistogramsThatComeAndGoIsAnswered`.
