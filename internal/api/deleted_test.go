package api_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestRowsAreSavedOnlyByARenewedPolicy(t *testing.T) {
	var policy tenant.Policy
	silence := errors.New("nobody answers")
	f := newFront(api.Config{
		Tenant: func(string) *tenant.Policy { return &policy },
		RenewPolicy: func(context.Context, *rows.Batch) error {
			if silence == nil {
				policy.Deletion = &tenant.Deletion{Stage: tenant.Hurried}
			}
			return silence
		},
	})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "nobody answers")
	silence = nil
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusForbidden, "is deleted")
	require.Empty(t, f.saved)
}

// The members that save a write tell the node of any policy that it has missed.
func TestRowsAreJudgedAgainOnceTheyAreSaved(t *testing.T) {
	for name, c := range map[string]struct {
		later  tenant.Policy
		status int
		text   string
	}{
		"a deletion":                 {tenant.Policy{Deletion: &tenant.Deletion{Stage: tenant.InGrace}}, http.StatusServiceUnavailable, "send it again"},
		"a reopening":                {tenant.Policy{Floor: now + 1}, http.StatusServiceUnavailable, "send it again"},
		"an unconfirmed deletion":    {tenant.Policy{Unconfirmed: &tenant.Unconfirmed{Deletion: &tenant.Deletion{}}}, http.StatusServiceUnavailable, "unconfirmed"},
		"a retention of older rows":  {tenant.Policy{Horizon: now}, http.StatusNoContent, ""},
		"an unconfirmed one of them": {tenant.Policy{Unconfirmed: &tenant.Unconfirmed{Horizon: now}}, http.StatusNoContent, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var policy tenant.Policy
			f := newFront(api.Config{Tenant: func(string) *tenant.Policy { return &policy }})
			f.before = func(*rows.Batch) error {
				policy = c.later
				return nil
			}
			requireReply(t, f.write(v1(t, one(now, "up"))), c.status, c.text)
		})
	}
}

func TestRowsAreRefusedOnlyByARenewedDeletion(t *testing.T) {
	policy := tenant.Policy{Deletion: &tenant.Deletion{Stage: tenant.InGrace}}
	silence := errors.New("nobody answers")
	f := newFront(api.Config{
		Tenant: func(string) *tenant.Policy { return &policy },
		RenewDeletion: func(context.Context, string) error {
			if silence == nil {
				policy.Deletion = nil
			}
			return silence
		},
	})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "nobody answers")
	silence = nil
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusNoContent, "")
}
