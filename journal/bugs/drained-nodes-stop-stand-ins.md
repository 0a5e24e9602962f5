# Drained nodes that were off kept a dead node from its stand-in

**Found by** an independent test of the fixes in control.

**How it showed.** Six nodes were drained and stopped, and not yet forgotten. When one of the six new ones died it got no stand-in, and a second death refused a quarter of the writes.

**Cause.** Control restarts every timer while it hears fewer than half of the nodes, and counted the drained ones.

**Fix.** A node that is draining and holds nothing counts toward neither that half, nor a zone that is away, nor the wait for nodes to learn control's addresses (`drained` in `internal/control/orders.go`).
The votes on the time and on a new node already counted only nodes with seats.

**Test.** `TestDrainedNodesThatAreOffKeepNoNodeFromAStandIn`, seen to fail without it.
