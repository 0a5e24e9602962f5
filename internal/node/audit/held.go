package audit

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An operator's change is confirmed only once its entry outlives the node's disk: as a row, or else in control.
// Every node saves what control holds, since the one that made it may never return.

const (
	// holdPatience outlasts an election in control.
	holdPatience, holdPause = 8 * time.Second, 250 * time.Millisecond
	// adoptEvery is how often a node looks for such entries, after it has at its start.
	adoptEvery = 10 * time.Minute
)

// Control holds entries until they are saved.
type Control interface {
	// Holds reports whether the cluster's version allows that.
	Holds() bool
	Change(context.Context, *wire.AuditChange) error
	Held(context.Context) ([]wire.HeldEntry, error)
}

// ControlOf returns a node's.
func ControlOf(session *member.Session) Control { return remoteControl{session} }

type remoteControl struct{ session *member.Session }

func (c remoteControl) Holds() bool { return c.session.View.ClusterVersion() >= compat.V9 }

func (c remoteControl) Change(ctx context.Context, change *wire.AuditChange) error {
	_, err := member.CallControl(ctx, c.session, wire.ChangeHeldEntries, change)
	return err
}

func (c remoteControl) Held(ctx context.Context) ([]wire.HeldEntry, error) {
	held, err := member.CallControl(ctx, c.session, wire.GetHeldEntries, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	return *held, nil
}

func (l *Log) controlHolds() bool { return l.cfg.Control != nil && l.cfg.Control.Holds() }

// hold gives control an entry.
func (l *Log) hold(ctx context.Context, e Entry) error {
	text, err := json.Marshal(e)
	if err != nil {
		return err
	}
	ctx, cancel := l.rt.WithTimeout(ctx, holdPatience)
	defer cancel()
	for {
		err := l.cfg.Control.Change(ctx, &wire.AuditChange{Hold: []wire.HeldEntry{{ID: e.ID, Text: string(text)}}})
		if err == nil || errors.Is(err, wire.ErrRefused) || !sched.Sleep(ctx, l.rt, holdPause) {
			return err
		}
	}
}

// release tells control that some entries are saved. If it does not hear, they are only saved again. An entry with
// no status was left by a crash, and control may have it with one.
func (l *Log) release(ctx context.Context, saved []*Call) {
	var change wire.AuditChange
	for _, c := range saved {
		if c.Tenant == "" && c.Status != 0 {
			change.Saved = append(change.Saved, c.ID)
		}
	}
	if len(change.Saved) > 0 && l.controlHolds() {
		_ = l.cfg.Control.Change(ctx, &change)
	}
}

// held returns what control holds.
func (l *Log) held(ctx context.Context) ([]wire.HeldEntry, error) {
	if !l.controlHolds() {
		return nil, nil
	}
	return l.cfg.Control.Held(ctx)
}

// adopt has the entries that control holds wait here too.
func (l *Log) adopt(ctx context.Context) {
	held, _ := l.held(ctx) // there is another look
	own := l.snapshot()
	for _, h := range held {
		c := &Call{log: l}
		if json.Unmarshal([]byte(h.Text), &c.Entry) == nil && !slices.ContainsFunc(own, func(o *Call) bool { return o.ID == c.ID && o.Status == c.Status }) {
			l.postpone(c)
		}
	}
}
