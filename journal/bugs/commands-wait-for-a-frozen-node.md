# Operators' commands waited for ever on a frozen node

- **Found by** a review of the code.
- **How it showed.** Every command but a backup's steps hung until the node woke. So did a flush, a compaction or a scrub of another node that had frozen. The runbook's rolling upgrade went on after a failed restart or status.
- **Cause.** The client had no time limit. In the runbook, a bare `wait` and a substitution in `for` hide failures from `set -e`.
- **Fix.** A call probes its node while it waits, and ends after a minute of silence. It says whether the change may have been made. Since other nodes may answer the probes behind a load balancer, a first call has a minute, and other calls ten. A `verify` or a job replies with a line each second, and has a minute for each.
- **Cost.** One probe every 5 s for a call that is that slow.
- **Left.** A flush, a compaction or a scrub that goes through a load balancer to a node of 0.7.0 still has no limit.
- **Tests.** `TestNoCommandWaitsForEverOnAFrozenNode`, `TestAJobRunsForAsLongAsItsNodeAnswers` and `TestAJobEndsIfItsNodeFallsSilent`.
