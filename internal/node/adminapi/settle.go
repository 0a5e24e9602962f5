package adminapi

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// Settled says on how many shards the marks on rule groups and limits have ended.
type Settled struct {
	Shards int `json:"shards"`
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
		fmt.Fprintf(w, "Settled %s. The accepted losses mark no rule group or limit there.\n", phrase.Count(s.Shards, "shard"))
	}
}
