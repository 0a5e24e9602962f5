# The series of alerts use up a tenant's `active_series`

**Found** by the test of rule groups under faults, whose limit had been doubled to let it pass.

**How it showed.** With 60 alerts firing, recordings that fitted the limit were refused.

**Cause.** No limit refuses a rule's `ALERTS` and `ALERTS_FOR_STATE`, but the counter found them when it read the tenant's series.

**Fix.** It keeps the series of those names that only a reading has found apart, and does not count them. One that a client sends counts, and keeps its place through a restart.

**Cost.** After a change of counter, a client's own series of those names are uncounted until they are next sent. New series may take that room meanwhile.

**Tests.** `TestTheSeriesOfAlertsCountOnlyIfAClientSendsThem`, and `TestGroupsThatShareNamesStayRightInAlertmanagerThroughFaults` with its first limit.
