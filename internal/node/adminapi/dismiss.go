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
