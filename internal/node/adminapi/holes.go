package adminapi

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// DismissRequest names the doubts to dismiss, or asks for all that can be.
type DismissRequest struct {
	IDs []string
	All bool
}

// Dismissed lists the doubts that were ended, and those that are still open.
type Dismissed struct {
	Dismissed []string `json:"dismissed"`
	Open      []string `json:"open"`
}

// Dismiss ends doubts whose only ground is that a disk may be an old copy.
func (c *Client) Dismiss(ctx context.Context, req DismissRequest) (Dismissed, error) {
	return command[Dismissed](ctx, c, "holes/dismiss", url.Values{"id": req.IDs, "all": {strconv.FormatBool(req.All)}})
}

// Print writes which doubts have ended, and which have not.
func (d Dismissed) Print(w io.Writer) {
	if len(d.Dismissed) == 0 {
		fmt.Fprintln(w, "No doubt was dismissed.")
	} else {
		fmt.Fprintf(w, "Dismissed %s.\n", phrase.Inline(d.Dismissed, phrase.MaxListed))
	}
	if len(d.Open) > 0 {
		fmt.Fprintf(w, "Still open: %s. See `stemma holes`.\n", phrase.Inline(d.Open, phrase.MaxListed))
	}
}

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
