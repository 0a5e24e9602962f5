package pace

import (
	"cmp"
	"slices"
	"time"
)

const (
	// shedFor is how long after a tenant's last refusal it counts as being shed.
	shedFor = 10 * time.Second
	// mostShed is how many such tenants are named.
	mostShed = 5
)

// Shed is the requests that one tenant has been refused for overload, since it last went without any for shedFor.
type Shed struct {
	Tenant          string
	Writes, Queries int
}

// NoteShed adds to what a tenant has been refused.
func (s *Shares) NoteShed(more Shed) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	a := s.see(more.Tenant, now)
	if now-a.shedAt >= shedFor {
		a.shed = Shed{}
	}
	a.shed.Writes, a.shed.Queries, a.shedAt = a.shed.Writes+more.Writes, a.shed.Queries+more.Queries, now
	if more.Writes > 0 {
		a.writeShedAt = now
	}
}

// ShedAWrite reports whether one of a tenant's writes has been refused within some time.
func (s *Shares) ShedAWrite(tenant string, within time.Duration) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.accounts[tenant]
	return a != nil && a.shed.Writes > 0 && s.rt.Uptime()-a.writeShedAt < within
}

// Shedding returns the tenants that are being refused the most.
func (s *Shares) Shedding() (all []Shed) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Uptime()
	for tenant, a := range s.accounts {
		if a.shed != (Shed{}) && now-a.shedAt < shedFor {
			all = append(all, Shed{tenant, a.shed.Writes, a.shed.Queries})
		}
	}
	slices.SortFunc(all, MostShedFirst)
	return all[:min(len(all), mostShed)]
}

// MostShedFirst orders tenants by their refusals.
func MostShedFirst(a, b Shed) int {
	return cmp.Or(cmp.Compare(b.Writes+b.Queries, a.Writes+a.Queries), cmp.Compare(a.Tenant, b.Tenant))
}
