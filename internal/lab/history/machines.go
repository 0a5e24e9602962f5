package history

import (
	"errors"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// machineFaults take all nodes of the victim's machine at once. They are in one zone, so two copies of every row stay.
var machineFaults = []fault{
	{name: "reboot machine", inflict: (*blow).rebootMachine, machine: true, tolerated: true},
	{name: "long reboot of machine", inflict: outlasting((*blow).rebootMachine), machine: true, tolerated: true},
	{name: "replace machine", inflict: outlasting((*blow).replaceMachine), machine: true, destroys: true, tolerated: true},
}

func (b *blow) machine() []*harness.Node { return b.cluster.OnMachine(b.node.Machine()) }

func (b *blow) rebootMachine() error { return b.restartMachine((*harness.Node).DropSeal) }

func (b *blow) replaceMachine() error {
	return b.restartMachine(func(n *harness.Node) error { return errors.Join(n.DropSeal(), n.Wipe(b.ctx)) })
}

func (b *blow) restartMachine(change func(*harness.Node) error) error {
	nodes := b.machine()
	var processes []harness.Process
	for _, n := range nodes {
		processes = append(processes, n.Process)
	}
	if err := errors.Join(killAll(b.ctx, processes), harness.Each(nodes, change)); err != nil {
		return err
	}
	b.hold(nodes...)
	return harness.Each(nodes, (*harness.Node).Start)
}
