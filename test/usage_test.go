package test

import (
	"context"
	"encoding/csv"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// bill is the reply of `stemma tenants usage --json`, as a script would read it.
type bill struct {
	Usage []struct {
		Tenant        string
		Rows, Queries int64
		Series        int64   `json:"active_series"`
		Bytes         int64   `json:"stored_bytes"`
		Seconds       float64 `json:"query_seconds"`
		Complete      bool
	}
	Incomplete []struct{ Text string }
}

// customers write, and count for themselves the rows that they are told were saved.
type customers struct {
	*fixture
	since string
	saved map[string]int64
}

func newCustomers(f *fixture) *customers {
	return &customers{f, time.Now().UTC().Format(time.DateOnly), map[string]int64{}}
}

func (c *customers) bill() bill {
	return ask[bill](c.fixture, "tenants", "usage", "--sum", "--from", c.since)
}

func TestUsageHasSeriesBytesAndQueriesInEveryForm(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{})
	c := newCustomers(f)
	for _, n := range f.Nodes {
		f.expect("acme", n, "/api/v1/import", numbered("m", 7), http.StatusNoContent)
		f.expect("acme|-A1", n, "/api/v1/query?query=m", "", http.StatusOK)
	}
	f.converge()
	f.settle(f.Nodes...)
	var b bill
	f.must(harness.Await(f.ctx, "a sample", 100*time.Millisecond, func(context.Context) error {
		if b = c.bill(); b.Usage[1].Bytes == 0 || b.Usage[1].Series == 0 {
			return fmt.Errorf("%+v", b)
		}
		return nil
	}))
	acme := b.Usage[1]
	require.Equal(t, []int64{21, 7, 3}, []int64{acme.Rows, acme.Series, acme.Queries})
	require.Positive(t, acme.Seconds)

	require.Regexp(t, `(?m)^\S+ +acme +21 +7 +\S+ k?B +3 +\S+s +\w+$`, succeed(t, f.operator("tenants", "usage", "acme", "--sum", "--from", c.since)))
	lines, err := csv.NewReader(strings.NewReader(succeed(t, f.operator("tenants", "usage", "--csv", "--from", c.since)))).ReadAll()
	f.must(err)
	require.Equal(t, []string{"day", "tenant", "rows", "active_series", "stored_bytes", "queries", "query_seconds", "complete"}, lines[0])
	require.Equal(t, "'-A1", lines[1][1], "a name is no formula")

	require.Contains(t, succeed(t, f.operator("tenants", "usage", "--from", "2020-01-01", "--to", "2020-01-31")), "2020-01-01 to 2020-01-31: no requests were recorded")
	refuse(t, f.operator("tenants", "usage", "--from", "2020-01-01"), "at most 400 days")
	refuse(t, f.operator("tenants", "usage", "--from", "2020-01-02", "--to", "2020-01-01"), "is after the last")
	refuse(t, f.operator("tenants", "usage", "--from", "2020-01-02T03:00:00Z"), "whole UTC days")
	refuse(t, f.operator("tenants", "usage", "--csv", "--json"), "not both")
	refuse(t, f.operator("tenants", "usage", "a b"), "tenant name")

	f.must(f.peers[1].Kill(f.ctx))
	f.must(f.victim.Kill(f.ctx))
	refuse(t, f.operator("tenants", "usage", "--from", "2020-01-01", "--to", "2020-01-01"), "cannot be read")
}
