# A query with no time could miss a row that was just saved

**Found by** a review of the fix of [paused-node-answers-the-past](paused-node-answers-the-past.md), and then shown in the simulator.

**How it showed.** With control's replies 2 s late, a node dated such queries 2 s in the past, for as long as that lasted or control was down. So did any node that started
while most heartbeats were late. With no fault the gap was a trip to control and back, or a start's first writes to its disk.

**Cause.** One time served two ends. The limit on new rows needs a time that has passed, and a query one that is not before the present. A node had only the first.

**Fix.** Control says how long it held a call, so a node knows the latest that the cluster's time can be, and dates queries by that (`Present` in `internal/node/member/clock.go`).
It takes its own wall clock if that is later still, but by no more than a second and what control may trail. Control sees how late a heartbeat can be from the
cluster's time in it, and no longer goes back for one (`allowForDelay` in `internal/control/calendar/clock.go`).

**Option that lost.** The node's own clock whenever it is within the tolerated minute. One clock that is 50 s ahead would then empty `rate(x[30s])`.

**Cost.** A query's time can be ahead by the way to control, or by a second on a machine whose clock is that fast.

**Tests.** `TestLateRepliesFromControlDoNotDateAQueryInThePast`, `TestLateHeartbeatsDoNotDateAQueryInThePast` and `TestAQueryIsDatedByTheNodesOwnClockIfControlTrailsIt`.
The first two were seen to fail without each of the three parts. On real processes, a client wrote a row and at once asked for it, through a pause of control
and seven restarts of nodes. 422e3f8 missed 320 of 1,944, and this build none of 2,133, with no answer dated over 2 ms ahead.
