package adminapi

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
)

// Usage is what tenants have used.
type Usage struct{ billing.Report }

// Usage returns that of some days.
func (c *Client) Usage(ctx context.Context, req billing.Request) (Usage, error) {
	if len(req.Tenants) > namesPerURL {
		return Usage{}, fmt.Errorf("name at most %d tenants, or none for all", namesPerURL)
	}
	form := url.Values{"tenant": req.Tenants, "sum": {strconv.FormatBool(req.Sum)}}
	if req.From != nil {
		form.Set("from", req.From.String())
	}
	if req.To != nil {
		form.Set("to", req.To.String())
	}
	return call[Usage](ctx, c, http.MethodGet, "tenants/usage", form)
}

// days returns those of a line, or of the whole report.
func (u Usage) days(l billing.Line) string {
	if l.Day != "" {
		return l.Day
	}
	return u.From.String() + "/" + u.To.String()
}

// Print writes a table, and then what it may lack.
func (u Usage) Print(w io.Writer) {
	if len(u.Lines) == 0 {
		fmt.Fprintf(w, "No usage is recorded from %v to %v.\n", u.From, u.To)
	} else {
		t := newTable(w, "DAY", "TENANT", "ROWS", "ACTIVE SERIES", "STORED", "QUERIES", "QUERY TIME", "COMPLETE")
		for _, l := range u.Lines {
			t.row(u.days(l), l.Tenant, l.Rows, l.ActiveSeries, phrase.Size(l.StoredBytes), l.Queries, seconds(l)+"s", phrase.Choose(l.Complete, "yes", "no"))
		}
		t.flush()
	}
	u.PrintNotes(w)
}

func seconds(l billing.Line) string { return strconv.FormatFloat(l.QuerySeconds, 'f', 3, 64) }

// PrintNotes writes what the figures may lack.
func (u Usage) PrintNotes(w io.Writer) {
	for _, n := range u.Notes {
		days := phrase.Choose(n.From == n.To, n.From.String(), n.From.String()+" to "+n.To.String())
		fmt.Fprintf(w, "Incomplete, %s: %s.\n", days, Printable(n.Text))
	}
}

// WriteCSV writes the lines under the names that they have in JSON.
func (u Usage) WriteCSV(w io.Writer) error {
	out, number := csv.NewWriter(w), func(n int64) string { return strconv.FormatInt(n, 10) }
	_ = out.Write([]string{"day", "tenant", "rows", "active_series", "stored_bytes", "queries", "query_seconds", "complete"}) // Error reports it
	for _, l := range u.Lines {
		_ = out.Write([]string{
			u.days(l), asText(l.Tenant), number(l.Rows), number(l.ActiveSeries), number(l.StoredBytes), number(l.Queries), seconds(l), strconv.FormatBool(l.Complete),
		})
	}
	out.Flush()
	return out.Error()
}

// asText keeps a spreadsheet from running a name such as -SUM(A1). One that begins with the apostrophe gets another, so that no two look alike.
func asText(name string) string {
	if strings.IndexAny(name, "-=+@'") == 0 {
		return "'" + name
	}
	return name
}
