# The chart's Service was empty while S3 was away

- **Found by** a review of the manual. The chart has not run on Kubernetes.
- **How it shows.** If the whole site restarts while S3 is away, no node is ready, so the Service is empty though the nodes take writes.
- **Cause.** A pod has one readiness probe, which both the Service and the disruption budget follow. Of the reasons for which a serving node is unready, only an absent S3 lasts on every node at once.
- **Fix.** The chart probes `/-/ready?exclude=s3`. A node that has lost rows still fails it, and so holds up evictions. The chart's rollouts are by hand, and wait for the plain `/-/ready`. An image of 0.7.0 ignores the parameter.
- **Cost.** The budget lets one pod go while another has yet to see its bucket, as it does when S3 leaves a running node.
- **Test.** `TestANodeRestartsAndTakesWritesWhileS3IsAway` calls the probe of the rendered chart on real nodes.
- **Not chosen.** With `/-/serving` as the probe, a second pod could go while the first still refills. A proxy in the chart would put another program and image before every request.
