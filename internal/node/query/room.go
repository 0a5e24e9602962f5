package query

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A page is charged to its query only once it has come, so a node has room for only a few large ones on their way.
// A read that finds no room does not wait for it, but asks for a small page. Most are, so they never queue behind the others.

// There is room for largePages, or for one in each largePageBytes of the memory for scans.
const largePages, largePageBytes = 8, 64 << 20

// keptRoom of that is only for reads that have met a large page. The others may be slow for any reason, and not need theirs.
const keptRoom = 2

func (r *Reader) allRoom() int { return max(largePages, int(r.cfg.ScanBytes/largePageBytes)) }

// tryRoom takes room for the next page, if there is any to spare.
func (s *shardRead) tryRoom(ctx context.Context) {
	if s.room.Held() {
		return
	}
	if s.room, _ = s.large.TakeWithin(ctx, s.sel.Tenant, 0); s.room.Held() && s.large.Taken() > s.allRoom()-keptRoom {
		s.room.Leave()
	}
}

// pageWithRoom is nextPage, and waits for room if the page needs it. The caller leaves s.room.
func (s *shardRead) pageWithRoom(ctx context.Context) (p *scan.Page, err error) {
	if !s.needsRoom {
		s.tryRoom(ctx)
		if p, err = s.nextPage(ctx); !errors.Is(err, scan.ErrLarge) {
			return p, err
		}
		s.needsRoom = true
	}
	if !s.room.Held() {
		if s.room, err = s.large.Take(ctx, s.sel.Tenant); err != nil {
			return nil, err
		}
	}
	return s.nextPage(ctx)
}
