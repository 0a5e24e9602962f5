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

func TestRowsAreSavedOnlyByARenewedRule(t *testing.T) {
	var rule tenant.Rule
	silence := errors.New("nobody answers")
	f := newFront(api.Config{
		Tenant: func(string) *tenant.Rule { return &rule },
		RenewRule: func(context.Context, *rows.Batch) error {
			if silence == nil {
				rule.Deletion = &tenant.Deletion{Stage: tenant.Hurried}
			}
			return silence
		},
	})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "nobody answers")
	silence = nil
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusForbidden, "is deleted")
	require.Empty(t, f.saved)
}

// The members that save a write tell the node of any rule that it has missed.
func TestRowsAreJudgedAgainOnceTheyAreSaved(t *testing.T) {
	for name, c := range map[string]struct {
		later  tenant.Rule
		status int
		text   string
	}{
		"a deletion":                 {tenant.Rule{Deletion: &tenant.Deletion{Stage: tenant.InGrace}}, http.StatusServiceUnavailable, "send it again"},
		"a reopening":                {tenant.Rule{Floor: now + 1}, http.StatusServiceUnavailable, "send it again"},
		"an unconfirmed deletion":    {tenant.Rule{Unconfirmed: &tenant.Claim{Deletion: &tenant.Deletion{}}}, http.StatusServiceUnavailable, "unconfirmed"},
		"a retention of older rows":  {tenant.Rule{Horizon: now}, http.StatusNoContent, ""},
		"an unconfirmed one of them": {tenant.Rule{Unconfirmed: &tenant.Claim{Horizon: now}}, http.StatusNoContent, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var rule tenant.Rule
			f := newFront(api.Config{Tenant: func(string) *tenant.Rule { return &rule }})
			f.before = func(*rows.Batch) error {
				rule = c.later
				return nil
			}
			requireReply(t, f.write(v1(t, one(now, "up"))), c.status, c.text)
		})
	}
}

func TestRowsAreRefusedOnlyByARenewedDeletion(t *testing.T) {
	rule := tenant.Rule{Deletion: &tenant.Deletion{Stage: tenant.InGrace}}
	silence := errors.New("nobody answers")
	f := newFront(api.Config{
		Tenant: func(string) *tenant.Rule { return &rule },
		RenewDeletion: func(context.Context, string) error {
			if silence == nil {
				rule.Deletion = nil
			}
			return silence
		},
	})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "nobody answers")
	silence = nil
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusNoContent, "")
}
