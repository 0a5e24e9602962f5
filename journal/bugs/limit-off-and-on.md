# A limit that is lifted and set again refuses established series

**Found** by an independent test on real processes, before release.

**How it showed.** A tenant was being refused at its `active_series`. The limit was lifted, ten more series were saved, and it was set again within seconds. Those ten then got a 400 for about five seconds.

**Cause.** With no limit, writes do not reach the counter. Its last reading was still fresh, so it refused by that.

**Fix.** Any change of limits, for the cluster or in the node's file, has the tenants that were full read again before a series is refused.

**Cost.** One more reading for each such tenant. If that takes over three seconds, its new series are admitted meanwhile.

**Test.** `TestSeriesThatWereSavedWhileThereWasNoLimitAreEstablished`.
