package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

type okToStopCmd struct {
	operator
	Nodes []string      `arg:"" name:"node" optional:"" help:"The nodes to stop together."`
	Zone  string        `one:"name" help:"Ask about every node of a zone instead."`
	Wait  time.Duration `help:"Wait up to this long for a yes."`
}

func (c *okToStopCmd) Validate(parsed *kong.Context) error {
	typed := slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "zone" && !p.Resolved })
	if len(c.Nodes) > 0 && !typed {
		c.Zone = "" // it is the STEMMA_ZONE of a node's environment
	}
	if (len(c.Nodes) > 0) == (c.Zone != "") {
		return errors.New("name either nodes or a --zone")
	}
	return nil
}

// nodes takes n0,n3 for n0 n3. No node's name has a comma.
func (c *okToStopCmd) nodes() (ids []quorum.NodeID) {
	for id := range strings.FieldsFuncSeq(strings.Join(c.Nodes, ","), func(r rune) bool { return r == ',' }) {
		ids = append(ids, quorum.NodeID(id))
	}
	return ids
}

func (c *okToStopCmd) Run(ctx context.Context) error {
	check, err := operate(c.operator, func(client *adminapi.Client) (adminapi.StopCheck, error) {
		return poll(ctx, c.Wait, func() (check adminapi.StopCheck, waitingFor string, err error) {
			if c.Zone != "" {
				check, err = client.OkToStopZone(ctx, c.Zone)
			} else {
				check, err = client.OkToStop(ctx, c.nodes()...)
			}
			return check, strings.Join(check.Reasons, "; "), err
		})
	})
	if err == nil && !check.OK {
		return errors.New("it is not safe to stop now")
	}
	return err
}
