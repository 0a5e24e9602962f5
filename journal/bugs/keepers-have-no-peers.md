# A node's peers were only those of its shards

- **Found by** three independent tests on machines with members and keepers.
- **How it showed.** After a power cut, an empty control was rebuilt from the members alone, and declared holes in a history that had three copies. A keeper that had been away never found a control that had moved.
  A second machine took the id of a keeper that was only cut off from control.
- **Cause.** A disk remembered, and control asked, only the nodes that shared a shard with the node. A keeper has no shard.
- **Fix.** Every disk has [the whole roster](../suspending-proof.md#the-whole-roster-on-every-disk), and control also asks a node's witnesses whether it runs.
- **Tests.** Those of `roster_test.go`.
- **Cost.** About 100 bytes for each node of the cluster, whenever a node stores its records.

This was reported as `control-rebuilt-without-keepers`, `returning-keeper-never-finds-control` and `second-keeper-takes-a-running-id`.
