# With two zones away, the third lets their alerts expire

**Found** by an independent test of rules.

**How it showed.** Two nodes and control were killed. After four minutes Alertmanager had 3 of 12 alerts.

**Cause.** A partial read shows no rows unless a quorum or control can say that the tenant is not deleted. So the survivor could not read the groups that it was to hold.

**Fix.** The ruler's own readings go by the tenants' rules that the node last heard of.

**Cost.** A node that was cut off before a deletion sends that tenant's alerts until it hears of it, for all groups of its shards.

**Test.** `TestALoneNodeWithoutControlKeepsTheOthersAlertsFiring`.
