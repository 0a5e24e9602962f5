# A node that was cut off from everything stayed ready

**Found by** an independent test of the manual.

**How it showed.** It refused every request, exported `ok`, and set off a false alert with its own view of the cluster.

**Cause.** Only control's verdict could tell a node that it was unreachable.

**Fix.** A node that has not heard control for 10 s, and reaches none of the nodes that it watches, finds so itself. It is not ready, and exports no figures of
the cluster.

**Test.** `TestANodeThatIsCutOffIsNotReady`.

## A second time

The fix for [reused addresses](reused-address-sticks.md) made a node unready as soon as the nodes that it watches were silent. That had two faults, which a rerun of the first test and a review found.

- **Health lagged.** The node exported `ok` until control had been silent for 10 s too. Both now rest on the same test. `TestANodeThatIsUnreadyForReachingNoPeerIsNotHealthy`.
- **A healthy node could be unready when a zone was lost.** One node in 81 has its first four watched nodes in that zone, and was unready until it watched more. One in 6,561 has all eight there, and stayed so.
  A node that hears none of them now pings 16 more, and is alone only once all 24 are silent. Control is not told of those. `TestANodeStaysReadyWhileItReachesAnyPeer`.

**Cost.** A node that is really alone finds so up to 4 s later, and sends 32 more pings, and then one a second.
