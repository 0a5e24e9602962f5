package quota

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A relabelling can make two series equal, and they may come through different nodes. So each stored series belongs to
// one origin, the labels that it was sent with. Another may take it over, as when a pod is replaced, but two may not take turns.

const (
	// OriginFor is how long a series stays with a silent origin, once another has sent it too. Prometheus scrapes at least every two minutes.
	OriginFor = 3 * time.Minute
	// originBytes is the size of a series in Request.Origins: the hashes of its stored labels and of its origin.
	originBytes = 8 + 4
)

// AppendOrigin adds a series to a Request's Origins.
func AppendOrigin(origins []byte, stored extent.Key, origin uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(origins, stored.Lo), origin)
}

// owner is the origin that a series has. It was last seen at seen, and last got the series or kept it from another at contested.
type owner struct {
	origin          uint32
	seen, contested tick
}

// claim gives a request's series to its origins, and refuses those that belong to others. The caller holds a.mu.
func (c *Counter) claim(a *account, origins []byte, v *Verdict) {
	now, lately := tickAt(c.rt.Uptime()), tickAt(OriginFor)
	if a.owners == nil {
		a.owners = map[uint64]owner{}
	}
	each := func(f func(i int, hash uint64, origin uint32)) {
		for i := range len(origins) / originBytes {
			b := origins[i*originBytes:]
			f(i, binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:]))
		}
	}
	// Owners go first, so that none loses its series to another of the same request.
	var rivals map[uint64]bool
	each(func(_ int, hash uint64, origin uint32) {
		if o, owned := a.owners[hash]; owned && o.origin != origin {
			if rivals == nil {
				rivals = map[uint64]bool{}
			}
			rivals[hash] = true
		}
	})
	each(func(_ int, hash uint64, origin uint32) {
		if o, owned := a.owners[hash]; owned && o.origin == origin {
			if o.seen = now; rivals[hash] {
				o.contested = now
			}
			a.owners[hash] = o
		}
	})
	each(func(i int, hash uint64, origin uint32) {
		switch o, owned := a.owners[hash]; {
		case owned && o.origin == origin:
		case owned && now-o.seen <= lately && now-o.contested <= lately:
			o.contested = now
			a.owners[hash], v.Clashes = o, append(v.Clashes, i)
		case owned || c.hasRoom(a):
			a.owners[hash] = owner{origin, now, now}
		default:
			v.Uncounted = true
		}
	})
}

// forgetOwners forgets those that are silent. It keeps the others' ticks from wrapping.
func (s *seriesSet) forgetOwners(now tick) {
	lately := tickAt(OriginFor)
	maps.DeleteFunc(s.owners, func(_ uint64, o owner) bool { return now-o.seen > lately })
	for hash, o := range s.owners {
		if now-o.contested > lately {
			o.contested = now - lately - 1
			s.owners[hash] = o
		}
	}
}
