package admin

import (
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// serveJob gives a job up once the node's disk has hung for lonePatience. Such a node still answers its caller's pings.
func (a *Admin) serveJob(ctx context.Context, job *adminapi.Job) (*adminapi.Done, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var done *adminapi.Done
	var err error
	rt, ended := a.cfg.Runtime, make(chan struct{})
	rt.Go(func() {
		defer close(ended)
		done, err = a.doJob(ctx, job)
	})
	for worked := rt.Uptime(); !rt.Wait(ctx, ended, adminapi.ProbePause); {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if report, _ := a.cfg.Session.Vitals.Report(); !report.Disk.Hung {
			worked = rt.Uptime()
		} else if rt.Uptime()-worked >= adminapi.LonePatience {
			return nil, fmt.Errorf("%s; some of the work may have been done, and it is safe to repeat", report.Disk.Failure)
		}
	}
	return done, err
}
