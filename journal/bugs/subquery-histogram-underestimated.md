# A window of a subquery repeats a large histogram for more than it is charged

- **Found by** a review of the code. It is open.
- **How it shows.** `last_over_time(h[1d:1m])` over 2,001 steps takes 42 MiB or more of a budget of 16. One series has a single histogram of 3,000 buckets, and another an empty one every minute.
- **Cause.** The estimate has the average histogram of the subquery's points, in which a short-lived series hardly counts. The function then gives that series a point at every step.
- **Tried.** Counting each step that a series lacks at the largest histogram keeps this query within the budget. It was left out, since it charges every subquery over series that come and go for
  its largest, and [that kind of bound](histogram-sum-underestimated.md) has refused ordinary queries. A fix needs the average over series as well as that over points.
- **Test.** `TestKnownASubqueryIsChargedForTheHistogramsThatItsWindowsRepeat`.
