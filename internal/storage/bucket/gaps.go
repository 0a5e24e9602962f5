package bucket

import (
	"bytes"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// zeroBytes is how much of a gap is read, and overwritten, at a time.
const zeroBytes = 256 << 10

// clearGaps durably removes the bytes of a pack's deleted parts, which may be a purged tenant's rows.
func (p openPack) clearGaps() error {
	gaps := p.Gaps()
	if len(gaps) == 0 {
		return nil
	}
	// Otherwise a power cut could bring a part back without its bytes.
	if err := errors.Join(p.MarkAgain(p), p.Sync()); err != nil {
		return err
	}
	for _, gap := range gaps {
		if disk.Discard(p.File, gap.Offset, gap.Size) {
			continue
		}
		if err := p.overwrite(gap); err != nil {
			return err
		}
	}
	return p.Sync()
}

// overwrite writes zeros over all that is not known to be zeros already.
func (p openPack) overwrite(gap pack.Gap) error {
	zeros := make([]byte, min(gap.Size, zeroBytes))
	found := slices.Clone(zeros)
	for at, end := gap.Offset, gap.Offset+gap.Size; at < end; at += zeroBytes {
		size := min(end-at, zeroBytes)
		if n, _ := p.ReadAt(found[:size], at); bytes.Equal(found[:n], zeros[:size]) {
			continue
		}
		if _, err := p.WriteAt(zeros[:size], at); err != nil {
			return err
		}
	}
	return nil
}

// DropUploads implements Bucket. It also finishes the deletions from packs that a crash has interrupted.
func (b packed) DropUploads() error {
	return b.clearUploads(b.dir, func(file disk.Entry) {
		if id, isPack := pack.ParseName(file.Name); isPack {
			b.clear(file.Name, func() error { return b.clearGapsOf(id) })
		}
	})
}

func (b packed) clearGapsOf(id pack.ID) error {
	p, err := b.openPack(id)
	if err != nil {
		return err
	}
	defer p.Close() // all that counts is synced
	return p.clearGaps()
}
