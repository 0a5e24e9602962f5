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
