# While the time is in doubt, Alertmanager drops firing alerts

**Found** by an independent test of rules.

**How it showed.** The nodes' clocks were set back ten minutes, and Alertmanager lost all twelve alerts.

**Cause.** Alerts were given an end, and were recalled, by the clock that was in doubt.

**Fix.** They are sent with no end, and recalled from all rows since the last sure time.

**Cost.** Alertmanager's `resolve_timeout` then applies. It must be over a minute, and is five by default.

**Test.** `TestAlertsGoOnFiringWhileTheClocksAreSetBack`.
