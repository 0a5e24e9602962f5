package api_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// oneEntryControl has room for one entry.
type oneEntryControl struct{ held []wire.HeldEntry }

func (c *oneEntryControl) Holds() bool { return true }

func (c *oneEntryControl) Held(context.Context) ([]wire.HeldEntry, error) { return c.held, nil }

func (c *oneEntryControl) Change(_ context.Context, change *wire.AuditChange) error {
	if len(c.held) > 0 {
		return wire.ErrRefused
	}
	c.held = change.Hold
	return nil
}

func TestAnOperatorsChangeIsConfirmedOnlyWithASecondCopyOfItsEntry(t *testing.T) {
	control := new(oneEntryControl)
	log := audit.NewLog(audit.Config{
		Runtime: sched.Real, Self: "n1", Dir: simdisk.New(1).Dir(sched.Real, "data"), Log: slog.New(slog.DiscardHandler), Control: control,
		Write: func(context.Context, *rows.Batch) error { return errors.New("no replica answers") },
	})
	f := newFront(api.Config{Audit: log, Admin: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	requireReply(t, f.post(adminapi.Prefix+"drain?node=n2", nil), http.StatusOK, "")
	require.Contains(t, control.held[0].Text, "n2")
	requireReply(t, f.post(adminapi.Prefix+"drain?node=n3", nil), http.StatusServiceUnavailable, "the change has been made")
	require.Len(t, log.Unsaved(), 2)
}
