package billing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A process that dies before its first handover leaves no sheet, and control and its own disk may both forget it. So before its first
// answer it tells some other nodes, which note that on their own sheets. The sighting is then saved, or their chains have a break.

const (
	// A process tells so many nodes, and waits at most introduceTimeout for the first to answer.
	introduceTo, introduceTimeout = 4, 500 * time.Millisecond
	// If none has, it tries others every introduceAgain, and no request waits for that.
	introduceAgain = time.Second
	// maxSightings bounds those of one sheet or book. It is far above the starts that go unheard in a day.
	maxSightings = 10_000
)

var sightMethod = rpc.NewMethod[sighting, struct{}]("admin.usage.sight")

// sighting says that a process has counted something.
type sighting struct {
	_    struct{} `cbor:",toarray"`
	Node quorum.NodeID
	Life uint32
}

func withSighting(all []sighting, s sighting) []sighting {
	if len(all) >= maxSightings || slices.Contains(all, s) {
		return all
	}
	return append(all, s)
}

// introduction is how far a process has come with telling others of itself.
type introduction struct {
	// tried says that the first attempt is over, which ended tells of. heard says that one has succeeded.
	tried, heard atomic.Bool
	ended        sched.Broadcast

	mu sync.Mutex
	// attempts counts those that have begun, and next is the uptime from which another may.
	attempts int
	next     time.Duration
}

// introduce returns once another node knows that this process has served, or the first attempt at that has failed.
func (s *Service) introduce() {
	in, rt := &s.introduction, s.cfg.Runtime
	if in.heard.Load() {
		return
	}
	in.mu.Lock()
	attempt, due := in.attempts, rt.Uptime() >= in.next
	if due {
		in.attempts, in.next = attempt+1, rt.Uptime()+introduceAgain
	}
	in.mu.Unlock()
	if due {
		rt.Go(func() { s.tellOthers(attempt) })
	}
	_ = in.ended.Until(context.Background(), rt, in.tried.Load) // the attempt has a time limit
}

func (s *Service) tellOthers(attempt int) {
	in, self := &s.introduction, sighting{Node: s.meter.node, Life: s.meter.life}
	end := func() {
		in.tried.Store(true)
		in.ended.Notify()
	}
	defer end()
	var others []quorum.NodeID
	for _, rec := range s.cfg.Routes.Shards(extent.All) {
		others = append(others, rec.Voters()...)
	}
	slices.Sort(others)
	others = slices.DeleteFunc(slices.Compact(others), func(n quorum.NodeID) bool { return n == self.Node })
	ctx, cancel := s.cfg.Runtime.WithTimeout(context.Background(), introduceTimeout)
	defer cancel()
	count := min(len(others), introduceTo)
	s.cfg.Each(count, introduceTo, func(i int) {
		// They are spread over the list, since neighbours often share a machine.
		node := others[(int(self.Life>>1)+attempt+i*len(others)/count)%len(others)]
		if _, err := sightMethod.Call(ctx, s.cfg.Endpoint, s.cfg.Routes.Addr(node), &self); err == nil {
			in.heard.Store(true)
			end()
		}
	})
}

func (s *Service) serveSight(_ context.Context, seen *sighting) (*struct{}, error) {
	s.noteUncounted()
	return &struct{}{}, s.meter.noteSighting(s.now(), *seen)
}

func (m *meter) noteSighting(now int64, seen sighting) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped {
		return errors.New("the node is stopping")
	}
	m.turnTo(now)
	m.open.Seen = withSighting(m.open.Seen, seen)
	return nil
}

// unheardOf names the processes that were seen to serve, and have none of some spans.
func unheardOf(seen []sighting, spans []span) (gaps []string) {
	heard := map[sighting]bool{}
	for _, s := range spans {
		heard[sighting{Node: s.Node, Life: s.Life}] = true
	}
	for _, s := range seen {
		if !heard[s] {
			gaps = append(gaps, fmt.Sprintf("it may lack what %s served after a start, in which it handed over no counts", s.Node))
		}
	}
	slices.Sort(gaps)
	return slices.Compact(gaps)
}
