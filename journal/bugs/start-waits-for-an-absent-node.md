# A start waited for an absent node after a blackout

- **Found by** `TestSeeds`, seed 80131534, at efb62420.
- **How it showed.** Of three nodes, one had been replaced by an empty machine. A blackout then restarted control and the others, and one of those stayed away. The third could not register, so the empty one could not copy its rows.
- **Cause.** The third was marked, beside a displaced partner, so its start had to renew their doubt. That record may not change until the absent member is heard (rule 15). The wait was right for that shard, but it held up the whole node.
- **Fix.** The node starts, and [the change is postponed](../suspending-proof.md#a-postponed-change). It needs cluster version 9, since an older partner would count the node's answers.
- **Test.** `TestRule15AMarkedMemberStartsAndSuppliesRowsWhileAPartnerIsAway`.
