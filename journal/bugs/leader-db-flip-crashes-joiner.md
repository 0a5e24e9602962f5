# A flipped bit in the control leader's database put every process that rejoined in a crash loop

**Found by** an independent test of the fix of [control-db-flip-undoes-undo](control-db-flip-undoes-undo.md). d3e39d4 has it too.

**How it showed.** One bit was wrong in a superseded revision. The leader stayed ready, and a healthy follower that was restarted panicked at every start.

**Cause.** The leader checks its entries before it admits a learner, but sends the whole file, and etcd walks every page of that.

**Fix.** Before it admits a learner, the leader copies its database as etcd would, and checks every page, the order of every key, and the entries that result
(`internal/control/etcd/copycheck.go`). bbolt's own check could not be used, since it panics on a goroutine of its own. A leader that finds damage logs it, leaves, and gets a new database like any process that starts.

No such check foresees all that etcd dies of. So after a process has failed three joins in a row, the leader also passes the lead on, and another member's file is sent (`stepAside` in `admit.go`).
That was the first attempt. Alone, it left three crashes and no report.

**Cost.** A copy of the database for each join. With three processes, a damaged leader stops control for some 5 s, while they compare disks.
A process that keeps failing for a reason of its own causes a failover for each other member, at most once in ten minutes.

**Tests.** `TestAFollowerRejoinsALeaderWhoseDatabaseHasAFlippedBit`, `TestALeaderFindsDamageThatOnlyALearnerWouldMeet` and `TestAProcessThatKeepsFailingToJoinGetsAnotherMembersDatabase`.
