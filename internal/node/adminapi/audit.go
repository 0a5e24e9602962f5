package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
)

// AuditPath lists the audit.
const AuditPath = "audit"

// Audit is the latest of some changes.
type Audit struct{ audit.Listing }

// Audit returns the changes that a filter selects.
func (c *Client) Audit(ctx context.Context, f audit.Filter) (Audit, error) {
	form := url.Values{"tenant": {f.Tenant}, "by": {f.Token}, "count": {strconv.Itoa(f.Count)}}
	for name, t := range map[string]time.Time{"from": f.From, "to": f.To} {
		if !t.IsZero() {
			form.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	return call[Audit](ctx, c, http.MethodGet, AuditPath, form)
}

// ParseAuditFilter reads the parameters of AuditPath.
func ParseAuditFilter(params url.Values) (f audit.Filter, err error) {
	f.Tenant, f.Token = params.Get("tenant"), params.Get("by")
	if f.Count, err = strconv.Atoi(cmp.Or(params.Get("count"), strconv.Itoa(audit.DefaultListed))); err != nil || f.Count < 1 || f.Count > audit.MaxListed {
		return f, Refuse(http.StatusBadRequest, "the count must be from 1 to %d", audit.MaxListed)
	}
	for name, t := range map[string]*time.Time{"from": &f.From, "to": &f.To} {
		if params.Has(name) && t.UnmarshalText([]byte(params.Get(name))) != nil {
			return f, Refuse(http.StatusBadRequest, "parameter %s: give a time like 2027-01-05T03:00:00Z", name)
		}
	}
	if !f.To.IsZero() && f.To.Before(f.From) {
		return f, Refuse(http.StatusBadRequest, "the end must not be before the start")
	}
	return f, nil
}

// Print writes a table, which shortens long arguments.
func (a Audit) Print(w io.Writer) {
	const toMillis = "2006-01-02T15:04:05.000Z07:00"
	table := newTable(w, "TIME", "ACTOR", "ADDRESS", "CALL", "ARGUMENTS", "RESULT")
	for _, e := range a.Entries {
		address := e.Address
		if e.ForwardedFor != "" {
			address += " for " + phrase.End(e.ForwardedFor, 60)
		}
		table.row(e.Time.Format(toMillis), actorOf(e), address, strings.TrimPrefix(e.Call, "POST "+Prefix), argumentsOf(e), resultOf(e))
	}
	table.flush()
	if a.More {
		fmt.Fprintf(w, "There are earlier entries. To see them, raise --count, or give --to %s.\n", a.Entries[0].Time.Format(toMillis))
	}
	for _, line := range a.Warnings {
		fmt.Fprintln(w, "warning:", Printable(line))
	}
}

func actorOf(e audit.Entry) string {
	actor := phrase.Choose(e.Tenant == "", "operator", "tenant "+e.Tenant)
	if e.Token != "" {
		actor += " (" + strings.TrimSpace(e.Token+" "+e.TokenName) + ")"
	}
	return actor
}

func argumentsOf(e audit.Entry) string {
	const most = 100
	var words []string
	for _, name := range slices.Sorted(maps.Keys(e.Arguments)) {
		value := strings.Join(e.Arguments[name], ",")
		if short := fmt.Sprintf("%.*s", most, value); short != value {
			value = short + "…"
		}
		if value != "" && value != "false" {
			words = append(words, name+"="+phrase.Choose(strings.Contains(value, " "), strconv.Quote(value), value))
		}
	}
	return cmp.Or(strings.Join(words, " "), "-")
}

func resultOf(e audit.Entry) string {
	result := "unknown: the node stopped"
	if e.Status != 0 {
		result = phrase.Choose(e.Status/100 == 2, "ok", fmt.Sprint(phrase.Choose(e.Status/100 == 4, "refused ", "failed "), e.Status))
	}
	if e.Result != "" && (e.Status/100 != 2 || e.Tenant != "") {
		result += fmt.Sprintf(": %.200s", e.Result)
	}
	if e.Unsaved {
		result += fmt.Sprintf(" (only on %s%s so far)", e.Node, phrase.Choose(e.Held, " and in control", ""))
	}
	return result
}
