package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
)

// maxHeldAuditBytes bounds the entries of the audit that wait to be saved.
const maxHeldAuditBytes = 8 << 20

// changeHeldEntries goes on during a rebuild, since an operator's commands are what ends one.
func (t *term) changeHeldEntries(ctx context.Context, c *wire.AuditChange) (*wire.Empty, error) {
	_, err := t.transact(ctx, func(d *draft) error {
		if d.version() < compat.V9 {
			return fmt.Errorf("%w: the upgrade is not finished", wire.ErrRefused)
		}
		held, bytes := slices.Clone(d.audit), 0
		for _, e := range c.Hold {
			if !slices.ContainsFunc(held, func(o wire.HeldEntry) bool { return o.ID == e.ID }) {
				held = append(held, e)
			}
		}
		for _, e := range held {
			bytes += len(e.Text)
		}
		if len(held) > len(d.audit) && bytes > maxHeldAuditBytes {
			return fmt.Errorf("%w: control already holds %d MiB of the audit", wire.ErrRefused, maxHeldAuditBytes>>20)
		}
		for _, e := range held[len(d.audit):] {
			d.writes[auditPrefix+e.ID] = &e
		}
		d.audit = slices.DeleteFunc(held, func(e wire.HeldEntry) bool {
			saved := slices.Contains(c.Saved, e.ID)
			if saved {
				d.writes[auditPrefix+e.ID] = nil
			}
			return saved
		})
		return nil
	})
	return &wire.Empty{}, err
}

func (t *term) heldEntries(context.Context, *wire.Empty) (*[]wire.HeldEntry, error) {
	return new(t.state.Load().audit), nil
}
