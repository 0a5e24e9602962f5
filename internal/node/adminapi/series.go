package adminapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// SeriesRequest asks for the deletion of some of a tenant's rows.
type SeriesRequest struct {
	Tenant string
	// Selectors are alternatives.
	Selectors [][]*labels.Matcher
	// MinTime and MaxTime are inclusive Unix milliseconds. With UntilNow, MaxTime is the cluster's time instead.
	MinTime, MaxTime int64
	UntilNow         bool
	Block, Redact    bool
}

// SeriesCount is what such a deletion would take.
type SeriesCount struct {
	Series int64 `json:"series"`
	Rows   int64 `json:"rows"`
}

// SeriesDeletions lists deletions of series, by tenant and then by age.
type SeriesDeletions struct {
	// Message says what a change has done, or what a search has found.
	Message   string           `json:"message,omitempty"`
	Deletions []SeriesDeletion `json:"deletions"`
	// Left says where a search has found purged rows, or could not look.
	Left []string `json:"left,omitempty"`
}

// SeriesDeletion is one of them.
type SeriesDeletion struct {
	ID     tenant.DeletionID `json:"id"`
	Tenant string            `json:"tenant"`
	// State is "hidden" during the grace, then "purged", or "unconfirmed". Only a search says "erased".
	State     string   `json:"state"`
	Selectors []string `json:"selectors"`
	// Start and End are left out if they are beyond any row.
	Start     time.Time `json:"start,omitzero"`
	End       time.Time `json:"end,omitzero"`
	Blocks    bool      `json:"blocks"`
	Redacted  bool      `json:"redacted"`
	DeletedAt time.Time `json:"deleted_at"`
	// Held says that its grace does not end by itself.
	Held bool `json:"held,omitempty"`
}

// SeriesDeletions returns those of one tenant, or with no name of all.
func (c *Client) SeriesDeletions(ctx context.Context, name string) (SeriesDeletions, error) {
	return call[SeriesDeletions](ctx, c, http.MethodGet, "series", url.Values{"tenant": {name}})
}

// ShowSeriesDeletion returns one. If it is purged, every node searches for what is left of it.
func (c *Client) ShowSeriesDeletion(ctx context.Context, id tenant.DeletionID) (SeriesDeletions, error) {
	return call[SeriesDeletions](ctx, c, http.MethodGet, "series/show", url.Values{"id": {id.String()}})
}

// UndoSeriesDeletion ends one during its grace.
func (c *Client) UndoSeriesDeletion(ctx context.Context, id tenant.DeletionID) (SeriesDeletions, error) {
	return command[SeriesDeletions](ctx, c, "series/undo", url.Values{"id": {id.String()}})
}

// Print writes a table of the deletions, and what a change has done or a search has found.
func (ds SeriesDeletions) Print(w io.Writer) {
	if len(ds.Deletions) > 0 {
		when := func(t time.Time) string { return phrase.Choose(t.IsZero(), "-", t.Format(time.RFC3339)) }
		table := newTable(w, "ID", "TENANT", "STATE", "DELETED AT", "START", "END", "BLOCKS", "SELECTORS")
		for _, d := range ds.Deletions {
			selectors := strings.Join(d.Selectors, " ")
			if len(ds.Deletions) > 1 {
				selectors = phrase.Inline(d.Selectors, phrase.MaxInline)
			}
			table.row(d.ID, d.Tenant, d.State, when(d.DeletedAt), when(d.Start), when(d.End), phrase.Choose(d.Blocks, "yes", "no"), Printable(selectors))
		}
		table.flush()
	}
	if ds.Message != "" {
		fmt.Fprintln(w, ds.Message)
	}
	for _, line := range ds.Left {
		fmt.Fprintf(w, "  %s\n", Printable(line))
	}
}
