// Package sim runs a whole cluster in one goroutine: the real nodes and
// controllers, over a simulated clock, network and disks. Clients write and read
// while faults strike, and everything they see is judged against a ledger.
// Then the faults stop, and the cluster has to converge.
//
// A seed decides the settings, the load, the faults and the order in which
// tasks run, so it replays a run exactly. [Explore] runs one seed; [Play] runs a
// scripted story under the same checks. See docs/simulator.md.
package sim
