# A long expression made a request of 120 MiB to Alertmanager

- **Found by** an independent test of rules.
- **How it shows.** One rule of 250 kB that fired 600 alerts took a node to 919 MiB, on a budget of 512.
- **Cause.** Waiting alerts share their link, and a request ended by what they take in memory. But it has the whole link for each.
- **Fix.** A request counts each link in full.
- **Cost.** The alerts of such a rule take more requests.
- **Test.** `TestALongExpressionMakesNoLargeRequest`.
- **Not chosen.** Cutting the link, which would then differ from Prometheus's.
