package labelindex

import (
	"context"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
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
	index := b.cfg.Index
	for _, day := range index.storedDays() {
		for _, s := range index.on(ctx, day).stored {
			if s.cleanOf.version == b.purging.version {
				continue
			}
			if has, err := s.hasPurged(b.purging.purges); has {
				index.discard(s)
			} else if err == nil {
				s.cleanOf = b.purging
			}
		}
	}
}

func (s *Stored) hasPurged(purges tenant.Purges) (has bool, err error) {
	if err := s.open(); err != nil {
		return false, err
	}
	from := s.Reader()
	defer func() { from.Close(err) }()
	return hasPurged(s.File(), from, purges, s.cleanOf.purges)
}

// hasPurged reports whether a section has a tenant whose rows are purged for all its times. The file is known to be clean of some earlier purges.
func hasPurged(file *labelfile.File, from io.ReaderAt, purges, cleanOf tenant.Purges) (has bool, err error) {
	for _, section := range file.Sections {
		last := section.MaxTime
		if file.Delta != nil { // its times are those of all tenants, and it is not written again, so any purged time counts
			last = section.MinTime
		}
		for _, p := range purges.In(section.Keys) {
			if p.Before <= last {
				continue
			}
			if earlier, ok := cleanOf.Of(p.Tenant); ok && earlier.Before > last {
				continue
			}
			if has, err = file.HasTenant(from, section, p.Tenant); has || err != nil {
				return has, err
			}
		}
	}
	return false, nil
}
