# A node that was cut off from everything stayed ready

**Found by** an independent test of the manual.

**How it showed.** It refused every request, exported `ok`, and set off a false alert with its own view of the cluster.

**Cause.** Only control's verdict could tell a node that it was unreachable.

**Fix.** A node that has not heard control for 10 s, and reaches none of the nodes that it watches, finds so itself. It is not ready, and exports no figures of
the cluster.

**Test.** `TestANodeThatIsCutOffIsNotReady`.
