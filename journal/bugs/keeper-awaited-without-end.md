# Control changed a keeper's old shards without end

- **Found by** the simulator: seed 9200027 of `TestRoleSeeds` at 1cb71bed, which ran for minutes. Roles were in no release.
- **How it showed.** Control gave out about 1,500 epochs a second, and the cluster did not converge. No row was lost, and no answer was wrong.
- **Cause.** A node had been away until its stand-ins kept its seats, and was a keeper when it returned. `returnSeats` took it for a member that was back, and awaited it again.
  The planner takes a keeper for a member that is draining, and ended the wait. Each step set off the other.
- **Fix.** `returnSeats` sees the node as the planner does.
- **Test.** `TestANodeThatReturnsAsAKeeperIsNotAwaitedInItsOldSeats`.
