package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/usage"
)

// Tenants lists tenants, by name.
type Tenants struct {
	// Message says what a change has done.
	Message string   `json:"message,omitempty"`
	Tenants []Tenant `json:"tenants"`
	// Uncounted says what the figures leave out, because nodes did not answer or lack rows, or because deleted rows are in files that do not count.
	Uncounted []string `json:"uncounted"`
}

// Tenant is one that has rows, or a policy of its own.
type Tenant struct {
	Name string `json:"name"`
	// Usage is nil in the reply to a change other than a deletion.
	*usage.Usage
	// State is "active", "hidden" during the grace of a deletion, "deleted" or "unconfirmed".
	State string `json:"state"`
	// Retention is the tenant's own, if it has one.
	Retention string `json:"retention,omitempty"`
	// Rows before RowsFrom cannot be read or written. Those before PurgedBefore cannot be brought back.
	RowsFrom     time.Time `json:"rows_from,omitzero"`
	PurgedBefore time.Time `json:"purged_before,omitzero"`
	DeletedAt    time.Time `json:"deleted_at,omitzero"`
	Reason       string    `json:"reason,omitempty"`
	// Reopened says that RowsFrom is the end of a deletion, and not of a retention.
	Reopened bool `json:"reopened,omitempty"`
	// Unconfirmed says what more the policy may hide. Queries and writes of those rows get a 503 until an operator decides.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// DeleteRequest is a deletion of one tenant, or with Undo its end.
type DeleteRequest struct {
	Name, Reason      string
	Now, Undo, DryRun bool
}

// ClustersRetention stands for a tenant's retention of 0.
const ClustersRetention = "default"

// Tenants returns the usage and the policies of the named tenants, or with no names of all.
func (c *Client) Tenants(ctx context.Context, names ...string) (Tenants, error) {
	return getByNames(ctx, c, "tenants", names, func(all *Tenants, more Tenants) {
		all.Tenants, all.Uncounted = append(all.Tenants, more.Tenants...), append(all.Uncounted, more.Uncounted...)
		slices.Sort(all.Uncounted)
		all.Uncounted = slices.Compact(all.Uncounted)
	})
}

// namesPerURL is how many of the longest names fit in a URL.
const namesPerURL = 500

// getByNames asks about any number of tenants, in order, and joins the replies.
func getByNames[Reply any](ctx context.Context, c *Client, path string, names []string, join func(all *Reply, more Reply)) (Reply, error) {
	names = phrase.SortedSet(names)
	first := min(len(names), namesPerURL)
	all, err := call[Reply](ctx, c, http.MethodGet, path, url.Values{"tenant": names[:first]})
	if err != nil {
		return all, err
	}
	for some := range slices.Chunk(names[first:], namesPerURL) {
		more, err := call[Reply](ctx, c, http.MethodGet, path, url.Values{"tenant": some})
		if err != nil {
			return more, err
		}
		join(&all, more)
	}
	return all, nil
}

// DeleteTenant deletes a tenant, or undoes that.
func (c *Client) DeleteTenant(ctx context.Context, req DeleteRequest) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/delete", url.Values{
		"tenant": {req.Name}, "reason": {req.Reason},
		"now": {strconv.FormatBool(req.Now)}, "undo": {strconv.FormatBool(req.Undo)}, "dry_run": {strconv.FormatBool(req.DryRun)},
	})
}

// ReopenTenant lets the name of a tenant that is deleted for good take new rows.
func (c *Client) ReopenTenant(ctx context.Context, name string) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/reopen", url.Values{"tenant": {name}})
}

// ConfirmPolicies confirms the unconfirmed policies of the named tenants, or with no names of all.
func (c *Client) ConfirmPolicies(ctx context.Context, names []string, dryRun bool) (Tenants, error) {
	form := url.Values{"dry_run": {strconv.FormatBool(dryRun)}}
	if len(names) > 0 {
		form.Set("tenant", strings.Join(names, ","))
	}
	return command[Tenants](ctx, c, "tenants/confirm", form)
}

// SetRetention gives tenants a retention of their own, or with 0 the cluster's.
func (c *Client) SetRetention(ctx context.Context, names []string, retention time.Duration, dryRun bool) (Tenants, error) {
	return command[Tenants](ctx, c, "tenants/retention", url.Values{
		"tenant": {strings.Join(names, ",")}, "dry_run": {strconv.FormatBool(dryRun)},
		"retention": {phrase.Choose(retention == 0, ClustersRetention, model.Duration(retention).String())},
	})
}

// Print writes what a change has done, and a table of the tenants whose usage was counted.
func (ts Tenants) Print(w io.Writer) {
	if ts.Message != "" {
		fmt.Fprintln(w, ts.Message)
		if len(ts.Tenants) == 0 || ts.Tenants[0].Usage == nil {
			return
		}
		fmt.Fprintln(w)
	}
	table := newTable(w, "TENANT", "ROWS/S", "ACTIVE SERIES", "STORED", "REJECTED/MIN", "ERRORS/MIN", "RETENTION", "STATE")
	for _, t := range ts.Tenants {
		rate := strconv.FormatFloat(t.RowsPerSecond, 'f', 1, 64)
		table.row(t.Name, rate, t.ActiveSeries, phrase.Size(t.StoredBytes), t.LastMinute.RejectedRows, t.LastMinute.Refused+t.LastMinute.Failed,
			cmp.Or(t.Retention, ClustersRetention), t.stateLine())
	}
	table.flush()
	for _, line := range ts.Uncounted {
		fmt.Fprintf(w, "warning: not counted: %s\n", Printable(line))
	}
}

func (t Tenant) stateLine() string {
	if t.Unconfirmed != "" {
		return t.State + ": " + t.Unconfirmed
	}
	if t.Reopened {
		return fmt.Sprintf("%s, reopened: takes no rows from before %s; `stemma audit --tenant` shows its deletion", t.State, t.RowsFrom.Format(time.RFC3339))
	}
	if t.Reason == "" {
		return t.State
	}
	return fmt.Sprintf("%s since %s: %s", t.State, t.DeletedAt.Format(time.RFC3339), strings.TrimSpace(t.Reason))
}
