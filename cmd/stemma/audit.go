package main

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type auditCmd struct {
	operator
	From   startFlag `placeholder:"TIME" help:"List only the changes from this UTC day or time on."`
	To     endFlag   `placeholder:"TIME" help:"List only the changes up to this UTC day or time."`
	Tenant string    `placeholder:"NAME" help:"List only the changes that this tenant made, or that name it."`
	By     string    `placeholder:"NAME" help:"List only the changes made with the token of this name or id."`
	Count  int       `default:"100" help:"How many of the latest to list, up to 10000."`
}

func (c *auditCmd) Run(ctx context.Context) error {
	_, err := operate(c.operator, func(client *adminapi.Client) (adminapi.Audit, error) {
		return client.Audit(ctx, audit.Filter{From: c.From.at, To: c.To.at, Tenant: c.Tenant, Token: c.By, Count: c.Count})
	})
	return err
}

// openAudit returns the node's end of the audit.
func (f front) openAudit() (*audit.Log, *audit.Lister) {
	n := f.node
	log := audit.NewLog(audit.Config{
		Runtime: sched.Reusing, Self: n.View.Self(), Dir: n.Dir, Write: n.Router.Write, Control: audit.ControlOf(n.Session), Log: f.log, Metrics: f.metrics,
	})
	return log, audit.NewLister(ask.Peers{Runtime: sched.Reusing, Endpoint: n.Endpoint, View: n.View}, n.Reader, log)
}
