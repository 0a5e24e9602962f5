# A selector of two metrics does not wait for a slow sender

**Found** by an independent test of the fixes to rules.

**How it showed.** `max({__name__=~"rx|tx"})` was recorded short after an outage.

**Cause.** [The look at its series](slow-sender-short-recordings.md) used `timestamp`, which drops their names and then refuses them as duplicates.

**Fix.** It lists the metrics, and looks at each.

**Cost.** A query for each, of at most 64 for a selector.

**Test.** `TestASelectorOfSeveralMetricsWaitsForASlowSender`.
