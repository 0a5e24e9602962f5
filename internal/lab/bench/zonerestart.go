package bench

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// restartZone restarts all the nodes of a zone at once, as the runbook of an upgrade does, and watches until the next zone
// may go, and for a hold more. Clients learn of it only from their health checks, and every request of theirs counts.
func (f *fleetRun) restartZone(ctx context.Context) error {
	checking, stopChecks := context.WithCancel(ctx)
	defer stopChecks()
	f.d.Client.FailOver(checking, time.Second)
	wait(ctx, 2*time.Second) // for every node to have been checked
	if err := f.awaitLeaveToStop(ctx, islandZone); err != nil {
		return err
	}
	zone := f.c.InZone(islandZone)
	f.env.say("restarting %d nodes", len(zone))
	began := time.Now()
	var restarts errgroup.Group
	for _, n := range zone {
		restarts.Go(func() error {
			if err := n.Stop(ctx); err != nil {
				return err
			}
			return n.Start()
		})
	}
	if err := restarts.Wait(); err != nil {
		return err
	}
	stop := window{began, time.Now()}
	f.report.add("stop_seconds", stop.seconds())
	if err := f.awaitLeaveToStop(ctx, f.c.Nodes[0].Zone); err != nil {
		return err
	}
	f.report.add("next_zone_seconds", time.Since(began).Seconds())
	f.phases = []phase{{"stop", stop}, {"start", window{stop.to, wait(ctx, f.Hold).to}}}
	return f.converge(ctx)
}

func (f *fleetRun) awaitLeaveToStop(ctx context.Context, zone string) error {
	return harness.Await(ctx, "leave to stop zone "+zone, time.Second, func(ctx context.Context) error {
		check, err := f.c.Nodes[0].Admin.OkToStopZone(ctx, zone)
		if err == nil && !check.OK {
			err = errors.New(strings.Join(check.Reasons, "; "))
		}
		return err
	})
}
