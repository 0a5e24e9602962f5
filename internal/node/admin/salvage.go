package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
)

const (
	comparePath = Prefix + "salvage/compare"
	givePath    = Prefix + "salvage/give"
	settlePath  = Prefix + "salvage/settle"
)

func (a *Admin) routeSalvage(mux *http.ServeMux) {
	mux.Handle("POST "+comparePath, serveStep(a.Salvager.Compare, "By"))
	mux.Handle("POST "+givePath, inTurn(a.cfg.Budget.NewTurns(), a.Salvager.Give, "By"))
	mux.Handle("POST "+settlePath, serveStep(func(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
		outcome, err := a.Salvager.Settle(ctx, k)
		if err == nil {
			a.cfg.Log.Warn("salvaged a disk", "of", k.Disk.Node, "shards_settled", outcome.Settled)
		}
		return outcome, err
	}))
}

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
	return takeWatchedStep[salvage.Shortfall](ctx, r.client, comparePath, inv)
}

func (r remoteReceiver) Give(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
	return r.client.give(ctx, rows, func(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
		return takeWatchedStep[salvage.Empty](ctx, r.client, givePath, rows)
	})
}

func (r remoteReceiver) Settle(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
	return takeWatchedStep[salvage.Outcome](ctx, r.client, settlePath, k)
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
		fmt.Fprintf(w, "Settled the doubt on %s.\n", count(s.Settled, "shard"))
	}
	for _, why := range s.Open {
		fmt.Fprintf(w, "A doubt about %s stays open: %s.\n", s.Node, why)
	}
}
