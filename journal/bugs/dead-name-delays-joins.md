# Each join waited 30 s for the name of a dead control machine

**Found by** a review of etcd's code, and then shown on real processes.

**How it showed.** One of five control machines was gone, and its name with it. A process that restarted took 30 s to join.

**Cause.** A joining member resolves every other member's name, and tries one that fails for 30 s.

**Fix.** An applicant has the leader remove a member that does not answer and whose name does not resolve, as it does one whose disk hangs. That one joins again if it returns.

**Cost.** Up to half a second more for a join while a process is down and DNS is silent. A name that only `--etcd-advertise` has is not checked.

**Test.** `TestAProcessWhoseNameIsGoneIsLapsed`.
