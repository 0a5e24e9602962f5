# Control machines that had been replaced could leave a shard two quorums

**Found by** a review of rule 16, made to model it, and then shown in the simulator. It was not tried on real processes.

**How it showed.** Two control machines were replaced and ran on. They began a move, of which one member did not hear. That member confirmed the old record to the new machines, lost touch with
them, and took the move's record from the joiner. A write was saved on the joiner and the third member. The new machines then gave the old record a higher epoch, and its members vouched without that write.

**Cause.** A node dropped the answers of a tenure that it had left, but took that tenure's records from peers. Epochs of two controls cannot be compared.

**Fix.** New addresses begin an era, which each later record names. A node takes a record that seats it from a peer only in the era that it follows. Its heartbeats confirm a record only
once it has stored that era, so two members that have confirmed one help no other. A cluster whose control never moved has era 0 throughout.

**Options that lost.** A gap in the epochs would mark the era without a new field, but rebuilds tell each other apart by such a gap. An era for every restart of control would also cover old machines
that [run on at the very addresses](two-controls-at-the-same-addresses.md) of their successors. But a node that was cut off from control across a restart could then follow no change of its shards. It was adopted later, once nodes could hear of an era from their peers.

**Cost.** Ten bytes in each record once control has moved. A node that reaches only the old machines refuses requests for those of its shards that the new ones have changed. One that reaches none [does so for some seconds](era-ready-but-refuses.md).

**Tests.** `TestRule16ANodeHelpsNoMoveOfAControlThatItHasLeft`, `TestAfterNewAddressesOnlyNodesThatHaveStoredThemConfirmARecord`, and package `internal/lab/model/tenures`.
