package salvage

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// offerBytes is the most that is listed, and so sent in one request. It becomes one part on each owner.
	offerBytes = 16 << 20
	// fruitlessReads is how many reads in a row may fail, of files that a check has just found good.
	fruitlessReads = 8
)

var errUnread = errors.New("read the disk")

// give sends all that the disk can read of want, from its parts and then from its log, and returns how many bytes that was.
func (s *Source) give(ctx context.Context, to Cluster, day extent.Day, want extent.Extent) (given int64, err error) {
	given, want, err = s.giveParts(ctx, to, day, want)
	if err != nil {
		return given, err
	}
	if s.hasLost(day, want) {
		_, err = s.store.ReadWholeLog(ctx) // Open has named what cannot be read
	}
	if err == nil {
		_, err = s.store.Refill(ctx, day, want)
	}
	logged := s.store.Held(extent.All, day, day).On(day).Intersect(want)
	if err == nil && !logged.IsEmpty() {
		err = s.store.Flush(ctx, extent.All)
	}
	if err != nil {
		return given, fmt.Errorf("take rows from the log: %w", err)
	}
	more, _, err := s.giveParts(ctx, to, day, logged)
	return given + more, err
}

// giveParts goes around the blocks that cannot be read, and returns what is left of want.
func (s *Source) giveParts(ctx context.Context, to Cluster, day extent.Day, want extent.Extent) (given int64, left extent.Extent, err error) {
	for failures := 0; ; {
		sent, writes, err := s.giveOffer(ctx, to, day, want)
		if given, want = given+sent, want.Subtract(writes); sent > 0 {
			failures = 0
		}
		if errors.Is(err, errUnread) && failures < fruitlessReads {
			failures++
			err = s.store.Reread(ctx, day, want)
		} else if sent == 0 {
			return given, want, err
		}
		if err != nil {
			return given, want, err
		}
	}
}

// giveOffer sends the blocks of one offer, and returns their size and their writes.
func (s *Source) giveOffer(ctx context.Context, to Cluster, day extent.Day, want extent.Extent) (sent int64, writes extent.Extent, err error) {
	offer, err := s.store.Offer(ctx, day, want, store.Terms{MaxBytes: offerBytes})
	if err != nil {
		return 0, writes, fmt.Errorf("%w: %w", errUnread, err)
	}
	for _, p := range offer.Parts {
		p.Blocks = FirstRun(p.Blocks) // the next offer has the rest
		rows := &Rows{Part: p, Chain: offer.Chain, Times: offer.Times, Trusted: offer.Trusted}
		rows.Bytes = make([]byte, part.Bytes(p.Blocks))
		if err := s.store.ReadBlocks(ctx, day, p.Info.ID, p.Blocks, rows.Bytes); err != nil {
			return sent, writes, fmt.Errorf("%w: part %v: %w", errUnread, p.Info.ID, err)
		}
		if _, err := to.Give(ctx, rows); err != nil {
			return sent, writes, err
		}
		sent, writes = sent+int64(len(rows.Bytes)), writes.Union(p.Info.Extent.Clip(part.KeysOf(p.Blocks)))
	}
	return sent, writes, nil
}
