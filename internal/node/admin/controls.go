package admin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

// ControlProcess is one control process, as the node found it.
type ControlProcess struct {
	Addr string `json:"addr"`
	// Up says that it answers and has a vote. Error says why not.
	Up      bool   `json:"up"`
	Error   string `json:"error,omitempty"`
	Version string `json:"version,omitempty"`
}

func (a *Admin) canvass(ctx context.Context) (*[]wire.Process, error) {
	return new(wire.Canvass(ctx, a.cfg.Runtime, a.cfg.Endpoint, a.cfg.Session.ControlAddrs())), nil
}

// beginCanvass asks each control process how it stands, and returns a function that waits for their recent answers.
func (a *Admin) beginCanvass(ctx context.Context) func() []wire.Process {
	await := a.controls.refresh()
	return func() []wire.Process {
		await(ctx, overviewPatience)
		recent := func() { await(ctx, overviewTimeout) }
		if _, err := a.controls.get(); err != nil { // it is the first
			recent()
		}
		if all, err := a.controls.getRecent(overviewMaxAge, recent); err == nil {
			return *all
		}
		return nil
	}
}

func controlProcesses(all []wire.Process) []ControlProcess {
	list := make([]ControlProcess, len(all))
	for i, p := range all {
		why := cmp.Or(p.Down, p.Unready)
		list[i] = ControlProcess{Addr: p.Addr, Up: why == "", Error: why, Version: p.Build.Release}
	}
	return list
}

func (c ControlStatus) countUp() (up int) {
	for _, p := range c.Processes {
		up += choose(p.Up, 1, 0)
	}
	return up
}

// warnings names the processes that are down.
func (c ControlStatus) warnings() (lines []string) {
	for _, p := range c.Processes {
		if !p.Up {
			lines = append(lines, fmt.Sprintf("control process %s is down (%s), so %d of %d are up: start it before you stop another",
				p.Addr, p.Error, c.countUp(), len(c.Processes)))
		}
	}
	return lines
}
