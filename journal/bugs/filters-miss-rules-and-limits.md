# Rules and `status/limits` ignored a gateway's filter

- **Found by:** an independent test of rules.
- **Showed as:** a confined client loaded a rule that copied another team's series, and read that team's metric names.
- **Cause:** each handler had to remember the filter. The rejection of a series over the limit also named the tenant's largest metrics.
- **Fix:** the check of access refuses a request with a filter, unless the route is marked as one that applies it. A confined client's rejection names no metric.
- **Cost:** a gateway must leave the filter off the calls that it means to allow, such as loading rules.
- **Test:** `TestOnlyRoutesThatApplyAFilterTakeOne` and `TestARejectionNamesNoMetricToAConfinedClient`.
