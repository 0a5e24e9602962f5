# An upgraded node refused every write after a damaged restore

- **Found by:** an independent test, on real processes. Release 0.8.0 does not have it.
- **Promise:** Writes go on during a rolling upgrade, and with one node away.
- **Steps:** On 0.8.0, restore a backup that has lost its file for the day 9000-01-01, and do not run `stemma holes settle`. Writes succeed. Upgrade the nodes one at a time, finish, and kill one.
- **Showed as:** Each upgraded node was ready, and answered every tenant's writes with a 503 until the last node was upgraded. With one node down, both others did so again.
- **Cause:** Members do not vouch for limits that a restore has marked, and 0.8.0 leaves no copy. A node then went by its file only if every trustee said that it had none, and one that is down or runs 0.8.0 says nothing.
- **Fix:** While a restore has marked the limits, a node that gets no copy goes by its file, as the nodes that ran before the restore do. So it does while their shard is in doubt before the upgrade is finished, which the simulator showed to have the same effect.
- **Cost:** Such a node may store what a restored list drops, as in 0.8.0. With the shard in doubt after the finish, a node that can get no copy still refuses.
- **Test:** `TestANodeWithNoCopyOfUnsettledLimitsTakesWrites` and `TestANodeThatIsUpgradedWhileTheLimitsAreInDoubtTakesWrites`.
