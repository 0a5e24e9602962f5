package adminapi

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

// The steps of a salvage.
const (
	ComparePath = Prefix + "salvage/compare"
	GivePath    = Prefix + "salvage/give"
	SettlePath  = Prefix + "salvage/settle"
)

// Salvaged is the report of a salvage.
type Salvaged struct{ salvage.Report }

// Salvage gives the cluster what is on a disk.
func (c *Client) Salvage(ctx context.Context, from *salvage.Source, opts salvage.Options) (Salvaged, error) {
	report, err := salvage.Run(ctx, from, remoteReceiver{c}, opts)
	return Salvaged{report}, err
}

// remoteReceiver is the salvage.Cluster at the other end of a client.
type remoteReceiver struct{ client *Client }

func (r remoteReceiver) Compare(ctx context.Context, inv *salvage.Inventory) (*salvage.Shortfall, error) {
	return takeWatchedStep[salvage.Shortfall](ctx, r.client, ComparePath, inv)
}

func (r remoteReceiver) Give(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
	return r.client.give(ctx, rows, func(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
		return takeWatchedStep[salvage.Empty](ctx, r.client, GivePath, rows)
	})
}

func (r remoteReceiver) Settle(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
	return takeWatchedStep[salvage.Outcome](ctx, r.client, SettlePath, k)
}

// Print writes the report for a person.
func (s Salvaged) Print(w io.Writer) {
	if s.Bytes == 0 {
		fmt.Fprintln(w, "The disk has no rows that the cluster lacks.")
	} else {
		fmt.Fprintf(w, "Gave the cluster %s of rows. Keep the disk until `stemma verify` passes.\n", humanize.Bytes(uint64(s.Bytes)))
	}
	if s.Damaged {
		fmt.Fprintln(w, "The disk is damaged, or some of its parts are missing. If they are elsewhere, name the place with --bucket.")
	}
	if s.Settled > 0 {
		fmt.Fprintf(w, "Settled the doubt on %s.\n", phrase.Count(s.Settled, "shard"))
	}
	for _, why := range s.Open {
		fmt.Fprintf(w, "A doubt about %s stays open: %s.\n", s.Node, why)
	}
}
