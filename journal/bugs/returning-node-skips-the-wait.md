# Groups that went back to a returning node did not wait

- **Found by:** an independent test, on real processes of 0.8.0.
- **Showed as:** After a hung disk beside a dead node, the returned node fired nine false alerts and recorded seven zeroes.
- **Cause:** Only the nodes that had seen the stall knew of it, and a group that had not woken since carried no wait.
- **Fix:** [The tenant's record](../one-record-of-an-outage.md) comes in the same reply as the vote that lets a node run a group.
- **Test:** `TestRulesWaitForASenderThatQueuesAndBacksOff`.
