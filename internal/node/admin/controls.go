package admin

import (
	"cmp"
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/census"
)

func (a *Admin) canvass(ctx context.Context) (*[]wire.Process, error) {
	return new(wire.Canvass(ctx, a.cfg.Runtime, a.cfg.Endpoint, a.cfg.Session.ControlAddrs())), nil
}

// beginCanvass asks each control process how it stands, and returns a function that waits for their recent answers.
func (a *Admin) beginCanvass(ctx context.Context) func() []wire.Process {
	await := a.controls.Refresh()
	return func() []wire.Process {
		await(ctx, census.OverviewPatience)
		recent := func() { await(ctx, census.OverviewTimeout) }
		if _, err := a.controls.Get(); err != nil { // it is the first
			recent()
		}
		if all, err := a.controls.GetRecent(census.OverviewMaxAge, recent); err == nil {
			return *all
		}
		return nil
	}
}

func controlProcesses(all []wire.Process) []adminapi.ControlProcess {
	list := make([]adminapi.ControlProcess, len(all))
	for i, p := range all {
		why := cmp.Or(p.Down, p.Unready)
		list[i] = adminapi.ControlProcess{Addr: p.Addr, Up: why == "", Error: why, Version: p.Build.Release}
	}
	return list
}
