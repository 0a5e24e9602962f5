# Five control processes stopped working when two failed while they rejoined

**Found by** an independent test of control.

**How it showed.** Two processes were admitted, and died on full disks. The other three were ready, and none was active.

**Cause.** Admission removes the applicant's old voter. That left three, and a commit must be made among four, so that it is on three disks.

**Fix.** The old voter cannot stay until its successor is promoted, since etcd refuses two members at one URL. So a removal that would leave too few first gives a
process that has no seat one that never votes (`unseat` in `internal/control/etcd/admit.go`). Three healthy voters of four then commit, on three disks. Readiness also needs enough voters.

**Cost.** One more change of members, in that case only.

**Test.** `TestFiveProcessesWorkOnWhenTwoFailWhileTheyRejoin`.
