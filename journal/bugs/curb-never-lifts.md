# A curb never lifted where every write takes over a second

**Found by** an independent test of fairness. It came with [the curb](large-new-tenant.md#a-fleet-that-is-short-of-cpu), and is in no release.

**How it showed.** Idle nodes were 50 ms apart, and their syncs took half a second. After the links froze once, a tenant of 25 requests a second had under a tenth of them saved, for good.

**Cause.** Such distances count as congestion. A curbed tenant earned more requests only with those that took under a second, and none did.

**Fix.** It earns one with each that is saved within 3 s, unless later ones had overtaken it for 2 s. So a tenant that does overload the fleet is let in again sooner.
In two runs of the 24 capped nodes, no other tenant's request failed. In this scene all writes were saved again 10 s after the freeze.

**Test.** `TestATenantThatOverloadsTheFleetEarnsItsRequestsAgain`.
