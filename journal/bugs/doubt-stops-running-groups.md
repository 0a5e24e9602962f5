# In a doubt, running groups stop

**Found** by an independent test of rules.

**How it showed.** Two nodes lost their disks, and the third stopped evaluating its own groups.

**Cause.** A node that had been alone had to recall its state, which the doubt refused.

**Fix.** It goes on from memory if it has the lease and no other node has evaluated the group. A node that can start no group lets any other offer go first.

**Cost.** None.

**Test.** `TestRunningGroupsGoOnInADoubt`.
