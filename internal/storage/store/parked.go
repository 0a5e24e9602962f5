package store

import (
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A head costs about a microsecond and 150 bytes for each series, and most of a stand-in's rows are released unread. So writes
// on some keys are parked: they are logged and held, and their replay is put off. Waking a cell makes it a replayJob
// like any other. Peers fetch parked writes from the log. internal/lab/model/parking checks these rules.

// parkedRowsPerSeries is a guess, for the cost of a flush. It is low, since that would need a replay too.
const parkedRowsPerSeries = 4

// parkedCell is the parked writes of one cell in one segment.
type parkedCell struct {
	tally
	segment *logSegment
	// due is the uptime at which to flush them.
	due  time.Duration
	rows int64
	// tenants has, sorted, those of its rows.
	tenants []string
}

// ParkOn replaces the keys on which writes are parked, and wakes those on any others.
// Keys on which a Snapshot has needed parked writes are left out, for as long as they are given.
func (s *Store) ParkOn(keys extent.Ranges) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readParked = s.readParked.Intersect(keys)
	keys = keys.Subtract(s.readParked)
	s.parkedKeys.Store(&keys)
	s.wake(func(p *parkedCell) bool { return !keys.Covers(p.keys) })
}

// endParking stops the parking of the cells that a read needs, since more reads will follow.
func (s *Store) endParking(keys extent.Range, from, to extent.Day) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(from, to) {
		for _, p := range d.parked {
			if p.keys.Overlaps(keys) {
				s.cfg.Log.Info("a read needs parked writes", "keys", p.keys, "rows", p.rows)
				s.readParked = s.readParked.Union(extent.Ranges{p.keys})
				s.parkedKeys.Store(new(s.parkedKeys.Load().Subtract(s.readParked)))
			}
		}
	}
}

func (s *Store) parks(keys extent.Range) bool {
	parked := s.parkedKeys.Load()
	return parked != nil && parked.Covers(keys)
}

// parkable returns the tenants of each write that is to be parked, by its index. That takes too long for s.mu.
func (s *Store) parkable(writes []rows.Write) (tenants map[int][]string) {
	for i, w := range writes {
		if !s.parks(w.Keys) {
			continue
		}
		var names []string
		for _, series := range w.Batch.Series {
			if name := series.Tenant(); len(names) == 0 || names[len(names)-1] != name {
				names = append(names, name)
			}
		}
		if tenants == nil {
			tenants = map[int][]string{}
		}
		tenants[i] = names
	}
	return tenants
}

// park holds a durable write without its rows, if that is still wanted. The caller holds s.mu.
func (s *Store) park(seg *logSegment, e *segment.Entry, tenants []string) (parked bool) {
	if e.Day < s.horizon || !s.parks(e.Keys) {
		return false
	}
	d := s.day(e.Day)
	i := slices.IndexFunc(d.parked, func(p *parkedCell) bool { return p.keys == e.Keys && p.segment == seg })
	if i < 0 {
		cell := &parkedCell{tally: tally{day: e.Day, keys: e.Keys}, segment: seg, due: s.rt.Uptime() + s.headWait()}
		i, d.parked = len(d.parked), append(d.parked, cell)
		s.wakeFlusher.Notify()
	}
	p := d.parked[i]
	for _, name := range tenants {
		if at, found := slices.BinarySearch(p.tenants, name); !found {
			p.tenants = slices.Insert(p.tenants, at, strings.Clone(name))
		}
	}
	if p.rows += int64(e.Rows); p.add(e) {
		d.show()
	}
	s.metrics.rows.Add(float64(e.Rows))
	return true
}

// unpark takes from their days the cells for which chosen is true. Their writes stay in known, and take says what else becomes of them.
func (s *Store) unpark(chosen func(*parkedCell) bool, take func(*day, *parkedCell)) {
	for _, d := range s.days {
		var left []*parkedCell
		for _, p := range d.parked {
			if chosen(p) {
				take(d.settle(p.keys), p)
			} else {
				left = append(left, p)
			}
		}
		if len(left) < len(d.parked) {
			d.parked = left
			d.show()
		}
	}
}

// wake has the chosen cells replayed. The caller holds s.mu.
func (s *Store) wake(chosen func(*parkedCell) bool) {
	s.unpark(chosen, func(_ *day, p *parkedCell) {
		job := replayJob{segment: p.segment, parked: p}
		s.holdUnreplayed(&job, []sealfile.Day{{Day: p.day, Known: p.known()}})
		s.woken, s.toReplay = append(s.woken, p), append(s.toReplay, job)
		s.noteReplaying()
		s.wakeReplayer.Notify()
	})
}

// wakeToFlush is wake for cells that are to be flushed as soon as they have been replayed.
func (s *Store) wakeToFlush(chosen func(*parkedCell) bool) {
	s.wake(func(p *parkedCell) bool {
		if chosen(p) {
			p.due = 0
		}
		return p.due == 0
	})
}

// wakeDue wakes the cells that would be flushed by now if they were heads, and returns how soon the next will be.
func (s *Store) wakeDue() (next time.Duration) {
	next = sched.Forever
	s.locked(func() {
		now, urgent, full := s.rt.Uptime(), s.urgentSegment(), s.diskIsFull()
		s.wakeToFlush(func(p *parkedCell) bool {
			if p.due <= now || p.segment.Number <= urgent || full {
				return true
			}
			next = sooner(next, p.due-now)
			return false
		})
	})
	return next
}

// dropParked lets go of the parked cells on keys of which the owners hold every write, as Release is about to forget those.
// It lists their tenants first, since the rows stay in the log.
func (s *Store) dropParked(keys extent.Range, upTo []Cell) error {
	released := func(p *parkedCell) bool {
		c := CellOn(upTo, p.day)
		return c.Held.Intersect(c.Known.Extent).Clip(keys).Contains(p.extent())
	}
	edit := new(index.Edit)
	s.locked(func() {
		for _, p := range slices.DeleteFunc(s.allParked(), func(p *parkedCell) bool { return !released(p) }) {
			if tenants := s.unlisted(p.day, p.tenants); len(tenants) > 0 {
				edit.Days = append(edit.Days, index.Day{Day: p.day, Tenants: tenants})
			}
		}
	})
	if len(edit.Days) > 0 {
		if err := s.edit(&pendingEdit{Edit: edit}); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unpark(func(p *parkedCell) bool { return released(p) && len(s.unlisted(p.day, p.tenants)) == 0 }, func(d *day, _ *parkedCell) {
		d.shrunk, s.losses = true, s.losses+1
		s.wakeFlusher.Notify()
	})
	return nil
}

// allParked returns the cells that are parked, or have been woken and are not yet in heads. The caller holds s.mu.
func (s *Store) allParked() []*parkedCell {
	all := slices.Clone(s.woken)
	for _, d := range s.days {
		all = append(all, d.parked...)
	}
	return all
}

// find lists the writes of a woken cell in its job. The segment knows where they lie, so a parked write takes no memory of its own.
func (job *replayJob) find() {
	p := job.parked
	for _, found := range p.segment.Find(p.day, p.extent()) {
		for _, w := range found.Writes {
			if found.Keys == p.keys {
				job.entries.Add(segment.Entry{ID: w.ID, Keys: p.keys, Day: p.day, Rows: uint32(w.Rows), Location: w.Location})
			}
		}
	}
	job.unflushed = slices.Repeat([]bool{true}, job.entries.Len())
}

// endWaking follows the replay of a woken cell. Its head is due when the cell was. The caller holds s.mu.
func (s *Store) endWaking(p *parkedCell) {
	s.woken = slices.DeleteFunc(s.woken, func(other *parkedCell) bool { return other == p })
	for _, h := range s.dayIfAny(p.day).heads {
		if h.keys == p.keys {
			h.due = min(h.due, p.due)
		}
	}
}
