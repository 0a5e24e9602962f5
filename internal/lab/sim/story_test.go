package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// tellings is how many seeds each story is played with. It is one under -short.
var tellings = 3

// story is the words that scripted tests are written in. Whatever a story does,
// every answer is checked against the ledger, and at its end the cluster must
// converge with every saved row on every replica.
type story struct {
	*sim.Cluster
	*require.Assertions
	// a, b and c are the first members of the shard that is written to.
	a, b, c *sim.Host
	// lifts undoes what the story has done to the network.
	lifts []func()
}

// A setting changes sim.PlainSettings.
type setting func(*sim.Settings)

func noSeals(s *sim.Settings) { s.Seals = false }

// partsOnly lets the log go as soon as it is flushed, so that parts have the only copies.
func partsOnly(s *sim.Settings) { s.Tuning.KeepLog = time.Millisecond }

// idleCompactor leaves merges and splits to the story.
func idleCompactor(s *sim.Settings) { s.Tuning.CompactInterval = 24 * time.Hour }

// busyStore flushes, merges and splits all the time.
func busyStore(s *sim.Settings) {
	s.Tuning.FlushInterval, s.Tuning.CompactInterval, s.Tuning.MaxPartBytes = 500*time.Millisecond, 300*time.Millisecond, 3000
}

// restless splits shards and moves them at the least excuse.
func restless(s *sim.Settings) { s.Policy.Settle, s.Policy.SplitRowsPerSecond = time.Second, 10 }

func nodes(n int) setting { return func(s *sim.Settings) { s.Nodes = n } }

func play(t *testing.T, tell func(*story), changes ...setting) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(tellings) {
		playSeed(t, *firstSeed+seed, tell, changes...)
	}
}

// playLong is play for a story that takes a minute: its seeds run side by side.
func playLong(t *testing.T, tell func(*story), changes ...setting) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(tellings) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, *firstSeed+seed, tell, changes...)
		})
	}
}

func playSeed(t *testing.T, seed uint64, tell func(*story), changes ...setting) {
	t.Helper()
	settings := sim.PlainSettings()
	for _, change := range changes {
		change(&settings)
	}
	_, err := sim.Play(seed, settings, options(), func(c *sim.Cluster) {
		s := &story{Cluster: c, Assertions: require.New(t)}
		s.a, s.b, s.c = c.Members()
		tell(s)
		c.CheckVouchers()
		c.CheckDisks()
		s.heal()
		c.Settle()
	})
	require.NoError(t, err, "seed %d", seed)
}

// save writes a row to every series through a node, which must succeed.
func (s *story) save(via *sim.Host) {
	s.NoError(s.Write(via, s.Scrape()))
	s.Sleep(20 * time.Millisecond) // for the third replica
}

// saveParts gives each of the hosts n more parts.
func (s *story) saveParts(n int, hosts ...*sim.Host) {
	for range n {
		s.save(hosts[0])
		for _, h := range hosts {
			s.NoError(h.Flush())
		}
	}
	s.Sleep(time.Second) // for the log to go
}

func (s *story) compact(hosts ...*sim.Host) {
	for _, h := range hosts {
		s.NoError(h.Compact())
	}
	s.Sleep(time.Second) // for the inputs to go
}

// resize restarts a node with another limit on the size of its parts, and compacts.
func (s *story) resize(h *sim.Host, maxPartBytes int64) {
	h.Stop()
	h.Tuning.MaxPartBytes = maxPartBytes
	h.AwaitServing()
	s.compact(h)
}

// whole requires every row from each of the nodes.
func (s *story) whole(hosts ...*sim.Host) {
	for _, h := range hosts {
		s.NoError(s.QueryAll(h, false))
	}
}

// refused requires each of the nodes to refuse a query for every row, or with partial_response to mark it.
func (s *story) refused(hosts ...*sim.Host) {
	s.CheckVouchers()
	for _, h := range hosts {
		s.Error(s.QueryAll(h, false))
		s.Error(s.QueryAll(h, true))
	}
}

// unaided requires the cluster to converge with no operator and no loss.
func (s *story) unaided() {
	s.heal()
	salvages := s.Stats.Events["salvage"]
	s.Converge()
	s.Equal(salvages, s.Stats.Events["salvage"], "a lost disk had to turn up")
	s.Empty(s.Holes(s.Hosts[0]).Accepted)
	s.whole(s.Hosts...)
}

// cut parts one host from others, both ways.
func (s *story) cut(h *sim.Host, others ...*sim.Host) {
	for _, other := range others {
		s.Net.Cut(h.Addr, other.Addr)
		s.Net.Cut(other.Addr, h.Addr)
	}
}

func (s *story) heal() {
	s.Net.Heal()
	for _, lift := range s.lifts {
		lift()
	}
}

// calls selects the requests that a host makes, of the methods that start with any of the prefixes.
func calls(h *sim.Host, prefixes ...string) func(simnet.Packet) bool {
	addr := h.Addr
	return func(p simnet.Packet) bool {
		return p.From == addr && !p.Reply && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(p.Method, prefix) })
	}
}

// fetches selects the calls by which a host gets rows that it missed.
func fetches(h *sim.Host) func(simnet.Packet) bool {
	return calls(h, "repair.blocks", "repair.writes", "repair.parcel")
}

// delay holds the selected packets until the story heals the network.
func (s *story) delay(by time.Duration, selected func(simnet.Packet) bool) (lift func()) {
	lift = s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		if !selected(p) {
			return 0, false
		}
		return by, by == sched.Forever
	})
	s.lifts = append(s.lifts, lift)
	return lift
}

func (s *story) drop(selected func(simnet.Packet) bool) (lift func()) {
	return s.delay(sched.Forever, selected)
}

// onLogWrite has f decide the outcome of a host's next write to its log. It may block.
func onLogWrite(h *sim.Host, f func() error) {
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind != simdisk.Write || !strings.Contains(op.Name, ".log") {
			return nil
		}
		h.Disk.SetHook(nil)
		return f()
	})
}

// proven reports whether a host is a proven member of the shard that is written to.
func (s *story) proven(h *sim.Host) bool {
	return h.Serving() && h.Node.View.Proven(h.Node.View.Table().At(s.Series[0].Key))
}

// held counts the writes of which a host holds any rows.
func held(h *sim.Host) (writes int64) {
	for _, cell := range h.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay) {
		writes += cell.Held.IDs().Count()
	}
	return writes
}

// seated reports whether a host is a member of the shard that is written to.
func (s *story) seated(h *sim.Host) bool { return s.Table().At(s.Series[0].Key).Member(h.ID) != nil }

// outsiders returns the hosts that are not.
func (s *story) outsiders() []*sim.Host { return slices.DeleteFunc(slices.Clone(s.Hosts), s.seated) }

// holdsAll reports whether one host holds all that another does.
func holdsAll(h, other *sim.Host) bool {
	return !slices.ContainsFunc(other.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay), func(want store.Cell) bool {
		got := h.Node.Store.Cells(extent.All, want.Day, want.Day)
		return len(got) == 0 || !got[0].Held.Contains(want.Held)
	})
}
