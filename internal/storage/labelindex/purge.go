package labelindex

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// purging is the purges of one version of the tenants' rules.
type purging struct {
	version quorum.Epoch
	purges  tenant.Purges
}

// discardPurged discards the files that have the labels of purged rows. They are then written again, from what is left.
func (b *Builder) discardPurged(ctx context.Context) {
	if b.cfg.Tenants == nil {
		return
	}
	if rules := b.cfg.Tenants(); rules.Version != b.purging.version {
		b.purging = purging{rules.Version, rules.Purges()}
	}
	if len(b.purging.purges) == 0 {
		return
	}
	archive := b.cfg.Archive
	for _, day := range archive.storedDays() {
		for _, s := range archive.On(ctx, day) {
			if s.cleanOf.version == b.purging.version {
				continue
			}
			if has, err := s.hasPurged(b.purging.purges); has {
				archive.discard(s)
			} else if err == nil {
				s.cleanOf = b.purging
			}
		}
	}
}

// hasPurged reports whether a section has a tenant whose rows are purged for all its times.
func (s *Stored) hasPurged(purges tenant.Purges) (has bool, err error) {
	file, err := s.File()
	if err != nil {
		return false, err
	}
	from := s.Reader()
	defer func() { from.Close(err) }()
	for _, section := range file.Sections {
		for _, p := range purges.In(section.Keys) {
			if p.Before <= section.MaxTime {
				continue
			}
			if earlier, ok := s.cleanOf.purges.Of(p.Tenant); ok && earlier.Before > section.MaxTime {
				continue
			}
			if has, err = file.HasTenant(from, section, p.Tenant); has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}
