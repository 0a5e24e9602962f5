package quota

import (
	"encoding/binary"
	"maps"
	"time"
)

// Before cluster version 9 a counter is not told the times of rows. A series may change hands, but not twice in originFor.

const (
	originFor = 3 * time.Minute
	// originBytes is the size of a series in Request.Origins: the hashes of its stored labels and of its origin.
	originBytes = 8 + 4
)

// askByClock puts a request's Claims to a counter as Origins.
func askByClock(req Request, call func(*Request) (*Verdict, error)) (*Verdict, error) {
	claims, rows := readClaims(req.Claims)
	req.Claims = nil
	for _, c := range claims {
		req.Origins = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(req.Origins, c.series), c.origin)
	}
	v, err := call(&req)
	if err != nil {
		return nil, err
	}
	for _, i := range v.Clashes {
		for row := range claims[i].each {
			v.Mixed.add(row.number, rows)
		}
	}
	return v, nil
}

// owner is the origin that a series has. It was last seen at seen, and last got the series or kept it from another at contested.
type owner struct {
	origin          uint32
	seen, contested tick
}

// claimByClock gives a request's series to its origins, and refuses those that belong to others. The caller holds a.mu.
func (c *Counter) claimByClock(a *account, origins []byte, v *Verdict) {
	now, lately := tickAt(c.rt.Uptime()), tickAt(originFor)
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
	lately := tickAt(originFor)
	maps.DeleteFunc(s.owners, func(_ uint64, o owner) bool { return now-o.seen > lately })
	for hash, o := range s.owners {
		if now-o.contested > lately {
			o.contested = now - lately - 1
			s.owners[hash] = o
		}
	}
}
