package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Settled says on how many shards the marks on rule groups and limits have ended.
type Settled struct {
	Shards int `json:"shards"`
}

// Settle ends the marks that accepted losses leave on rule groups and limits, which no expiry does.
func (a *Admin) Settle(ctx context.Context) (Settled, error) {
	marked, err := tell(ctx, a, wire.Mark, &wire.MarkRequest{Settle: true, Basis: epochOf(ctx)})
	if err != nil {
		return Settled{}, err
	}
	if len(marked.Records) > 0 {
		a.cfg.View.Adopt(marked.Records...)
		a.cfg.Log.Warn("ended the marks on rule groups and limits, on an operator's word that they are right", "shards", len(marked.Records))
		return Settled{len(marked.Records)}, nil
	}
	if slices.ContainsFunc(a.takeCensus(ctx).table, func(r *quorum.Record) bool { return slices.ContainsFunc(r.Losses, quorum.Loss.Unsettled) }) {
		return Settled{}, refuse(http.StatusConflict, "control has settled nothing; if it runs release 0.7.0 or earlier, upgrade it first")
	}
	return Settled{}, nil
}

// Settle ends the marks that accepted losses leave on rule groups and limits.
func (c *Client) Settle(ctx context.Context) (Settled, error) {
	return command[Settled](ctx, c, "holes/settle", url.Values{})
}

// Print writes the outcome for a person.
func (s Settled) Print(w io.Writer) {
	if s.Shards == 0 {
		fmt.Fprintln(w, "No accepted loss marks rule groups or limits.")
	} else {
		fmt.Fprintf(w, "Settled %s. The accepted losses mark no rule group or limit there.\n", count(s.Shards, "shard"))
	}
}
