# The chart's Service follows `/-/ready` (open)

- **Found by** a review of the manual. The chart has not run on Kubernetes.
- **How it shows.** If the whole site restarts while S3 is away, no node is ready, so the Service is empty though the nodes take writes.
- **Cause.** A pod has one readiness probe, which both the Service and the disruption budget follow.
- **Why it is open.** With `/-/serving` as that probe, the budget would let a second pod go while the first still refills. The chart needs a proxy of its own.
- **Test.** `TestKnownTheChartsServiceHasEveryServingNode` is expected to fail.
