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
	Nodes   []string      `arg:"" name:"node" optional:"" help:"The nodes to stop together."`
	Zone    string        `one:"name" help:"Ask about every node of a zone instead."`
	Machine string        `one:"name" env:"-" help:"Ask about every node of a machine instead."`
	Wait    time.Duration `help:"Wait up to this long for a yes."`
}

func (c *okToStopCmd) Validate(parsed *kong.Context) error {
	typed := slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "zone" && !p.Resolved })
	named := len(c.Nodes) > 0 || c.Machine != ""
	if named && !typed {
		c.Zone = "" // it is the STEMMA_ZONE of a node's environment
	}
	if named == (c.Zone != "") || len(c.Nodes) > 0 && c.Machine != "" {
		return errors.New("name either nodes or a --zone or a --machine")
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
			switch {
			case c.Zone != "":
				check, err = client.OkToStopZone(ctx, c.Zone)
			case c.Machine != "":
				check, err = client.OkToStopMachine(ctx, c.Machine)
			default:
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
