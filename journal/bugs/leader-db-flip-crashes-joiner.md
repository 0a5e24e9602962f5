# A flipped bit in the control leader's database put every process that rejoined in a crash loop

**Found by** an independent test of the fix of [control-db-flip-undoes-undo](control-db-flip-undoes-undo.md). d3e39d4 has it too.

**How it showed.** One bit was wrong in a superseded revision. The leader stayed ready, and a healthy follower that was restarted panicked at every start.

**Cause.** The leader checks its entries before it admits a learner, but sends the whole file, and etcd walks every page of that.

**Fix.** After a process has failed three joins in a row, the leader passes the lead on, so that another member's file is sent (`stepAside` in `internal/control/etcd/admit.go`).
Counting only learners that were never promoted was tried first, and took 35 crashes, since a learner is often promoted before it dies.
Checking the file first was the other option. bbolt's own check panics on a goroutine of its own, and any check of ours would have to foresee all that etcd dies of.
The leader does not leave, since the applicant's own disk may be at fault, and two of three would then lose their quorum.

**Cost.** A process that keeps failing for a reason of its own causes a failover for each other member, at most once in ten minutes. The damaged file stays until its process restarts.

**Test.** `TestAProcessThatKeepsFailingToJoinGetsAnotherMembersDatabase`.
