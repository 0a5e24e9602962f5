# A control leader whose disk hung kept the others from rejoining

**Found by** an independent test of control.

**How it showed.** Of five processes, the leader's disk hung. It stayed ready, and two that were restarted never rejoined.

**Cause.** There were two. With its Raft loop stuck, etcd goes on naming its last leader, so the process still claimed to lead, and applicants asked only it.
And etcd's learner asks the member with the lowest address for the list of members, which the hung one answered from before the hang.

**Fix.** A member counts as leading, following or ready only for 3 s after a linearizable read, which needs its own disk and the quorum. That alone was tried first,
and the script still failed, on the second cause. So an applicant also names a member that has lapsed, and the leader removes that too, if a quorum can spare it.
A founder's claim ends after 20 s, since its disk may hang before it has a member at all.

If the disk hung while etcd was storing a change of members, their list stayed locked, and the process gave no standing at all. That
failed the rejoining test once, by chance. The process now looks at the time of its last read first, and each case has its own test.

**Cost.** Two reads a second on each process. One that is starved for 3 s is not ready meanwhile.

**Tests.** `TestAMemberWhoseDiskHangsIsNeitherLeadingNorReady`, `TestAProcessRejoinsBesideAMemberWhoseDiskHangs`,
`TestAMemberWhoseDiskHangsWithinAChangeOfMembersSaysThatItHasLapsed`.
