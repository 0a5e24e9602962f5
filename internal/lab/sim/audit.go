package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// CheckDisks checks what a power cut of every host would leave at this instant.
// Each saved row must be on two disks (P1), less those that faults struck, and
// on one in any case unless it was destroyed (P2, P6). One that has been on three
// stays on three, since nobody deletes a copy before three others exist. It takes no virtual time.
func (c *Cluster) CheckDisks() {
	copies, horizon := c.audit(), c.horizon()
	for _, r := range c.ledger.rows {
		if r.saved == never || r.destroyed || r.mayBePurged() || r.day() < horizon {
			continue
		}
		switch {
		case copies[r] == 0:
			c.Failf("P2: no disk has %v", r)
		case (copies[r] | r.struck).len() < 2:
			c.Failf("P1: only %v has a durable copy of %v", c.hostsIn(copies[r]), r)
		case r.tripled && (copies[r]|r.struck).len() < quorum.Replicas:
			c.Failf("P6: %v had three copies, and now only %v have one", r, c.hostsIn(copies[r]))
		}
		r.tripled = r.tripled || (copies[r]&^c.harm.failing).len() >= quorum.Replicas
	}
}

func (c *Cluster) hostsIn(set hostSet) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return set&h.bit() == 0 })
}

// audit returns the hosts on which each row is durable.
func (c *Cluster) audit() map[*Row]hostSet { return c.auditWith(auditor{}) }

func (c *Cluster) auditWith(a auditor) map[*Row]hostSet {
	copies := make(map[*Row]hostSet, len(c.ledger.rows))
	// The old machine of a node may save writes, and has them until it is scrapped.
	for _, h := range slices.Concat(c.Hosts, slices.DeleteFunc(slices.Clone(c.twins), func(h *Host) bool { return h.scrapped })) {
		a.ledger, a.struck, a.found = c.ledger, c.harm.struck&h.bit() != 0, func(r *Row) { copies[r] |= h.bit() }
		var err error
		failure := simsched.New(0).Run(func(p *simsched.Process) { err = a.run(p, h) })
		if err = errors.Join(err, failure); err != nil {
			c.Failf("the disk of %s: %w", h, err)
		}
	}
	return copies
}

// An auditor starts a store on a copy of what is synced on one disk, and reads
// all of it. Every part and head must have the rows that its extent claims.
type auditor struct {
	ledger *ledger
	// struck says that a fault has damaged the disk. Otherwise damage is the node's own doing.
	struck bool
	// listedOnly leaves out the files that a start would adopt, but that a running node is about to
	// delete, and the writes that a start would replay, but whose commit the running node saw fail.
	listedOnly bool
	// without, if set, names the files of a host's bucket to leave out.
	without func(*Host) []string
	found   func(*Row)
}

func (a auditor) run(p *simsched.Process, h *Host) error {
	ctx, image := context.Background(), h.Disk.Durable()
	if a.without != nil {
		for _, name := range a.without(h) {
			image.Delete(BucketDir, name)
		}
	}
	parts, err := bucket.Local(image.Dir(p, BucketDir))
	if err != nil {
		return err
	}
	s, err := store.Open(ctx, store.Config{Runtime: p, Dir: image.Dir(p, DataDir), Bucket: parts, Table: rows.NewSeriesTable(0), Workers: 1})
	if err != nil {
		return err
	}
	if s.Boot().Damaged && !a.struck {
		return errors.New("its index or log is damaged, though no fault touched it")
	}
	if a.listedOnly {
		listed := byObject(s.Parts())
		for _, o := range objectsOn(image) {
			switch {
			case listed[o.Name] != nil:
			case o.file == o.Name:
				image.Delete(BucketDir, o.Name)
			default:
				_ = parts.Delete(ctx, o.Name) // if its pack cannot be opened, nor can the part
			}
		}
	}
	if err := s.Begin(ctx, store.Start{Disk: 1}); err != nil {
		return err
	}
	if len(s.Unread()) > 0 { // a log that the node could not read is a copy still, which this store now takes back
		sched.Sleep(ctx, p, time.Second)
	}
	// A part that gave I/O errors is quarantined, but a copy still if its bytes are intact.
	mayBeIntact := func(p store.PartStatus) bool { return p.Quarantined && (!a.struck || p.Cause == store.Unreadable) }
	if slices.ContainsFunc(s.Parts(), mayBeIntact) {
		if _, err := s.Scrub(ctx); err != nil {
			return err
		}
	}
	logged := a
	if a.listedOnly && h.Serving() && h.cluster.harm.failing&h.bit() != 0 {
		logged.found = func(r *Row) {
			if h.holds(r) {
				a.found(r)
			}
		}
	}
	for _, view := range s.Snapshot(extent.All, extent.MinDay, extent.MaxDay).Days {
		for _, p := range view.Parts {
			if err := a.readPart(ctx, p); err != nil {
				return fmt.Errorf("part %s: %w", part.Name(p.Day, p.ID), err)
			}
		}
		for _, head := range view.Heads {
			if err := logged.readHead(view.Day, head); err != nil {
				return fmt.Errorf("the log: %w", err)
			}
		}
	}
	return nil
}

// holds reports whether the running node counts a row among those that it has.
func (h *Host) holds(r *Row) bool {
	at := extent.Range{First: r.series.Key, Last: r.series.Key}
	return slices.ContainsFunc(h.Node.Store.Cells(at, r.day(), r.day()), func(cell store.Cell) bool { return r.isIn(cell.Held) })
}

func (a auditor) readPart(ctx context.Context, p *store.Part) error {
	reader, err := p.Reader(ctx)
	if err != nil {
		return a.excuse(err)
	}
	fingerprint, intact := fingerprintOf(reader, p.Day, p.Extent)
	credited, passed := a.ledger.audited[fingerprint]
	if !intact || !passed {
		decoding := a
		credited, decoding.found = nil, func(r *Row) { credited = append(credited, r) }
		if err := decoding.decodePart(reader, p); err != nil {
			return err
		}
		if intact {
			a.ledger.audited[fingerprint] = credited
		}
	}
	for _, r := range credited {
		a.found(r)
	}
	return nil
}

func (a auditor) decodePart(reader *part.Reader, p *store.Part) error {
	found, claimed := rowSet{}, p.Extent
	var samples rows.Samples
	for _, b := range reader.Footer().Blocks {
		if !p.Extent.Keys().Overlaps(b.Keys) {
			continue
		}
		contents, err := reader.Block(b)
		if err != nil {
			if claimed = claimed.Without(b.Keys); a.excuse(err) != nil {
				return err
			}
			continue
		}
		for i := range contents.Len() {
			series, err := contents.Series(i)
			if err = errors.Join(err, contents.Samples(i, math.MinInt64, math.MaxInt64, &samples)); err != nil {
				return err
			}
			if err := a.ledger.collect(found, series, &samples); err != nil {
				return err
			}
		}
	}
	if reader.Footer().ExactAs(p.ID) {
		if err := a.ledger.checkExact(claimed, found); err != nil {
			return err
		}
	}
	return a.credit(p.Day, claimed, found)
}

func (a auditor) readHead(day extent.Day, head store.HeadView) error {
	found := rowSet{}
	for series, samples := range head.Sorted(extent.All) {
		if err := a.ledger.collect(found, series, samples); err != nil {
			return err
		}
	}
	return a.credit(day, head.Extent, found)
}

func (a auditor) credit(day extent.Day, claimed extent.Extent, found rowSet) error {
	keys := claimed.Keys()
	for r := range found {
		if keys.Contains(r.series.Key) {
			a.found(r)
		}
	}
	return a.ledger.checkExtent(day, claimed, found)
}

func (a auditor) excuse(err error) error {
	if _, corrupt := errors.AsType[*part.CorruptError](err); (corrupt || disk.BadInode(err)) && a.struck {
		return nil
	}
	return err
}

// CheckVouchers looks inside the nodes for two that would answer a query at one
// epoch while neither knows of a saved row (P4, P7). It finds a short answer
// without a client having to ask the right pair at the right moment.
func (c *Cluster) CheckVouchers() {
	type voucher struct {
		host  *Host
		cells []store.Cell
	}
	vouchers := map[quorum.Ref][]voucher{}
	for _, h := range slices.Concat(c.Hosts, c.twins) {
		if !h.Serving() {
			continue
		}
		for _, rec := range h.Node.View.Mine() {
			if !slices.ContainsFunc(c.Series, func(s *rows.Series) bool { return rec.Keys.Contains(s.Key) }) {
				continue
			}
			v := voucher{host: h}
			if h.Node.View.Vouch(rec, func() { v.cells = h.Node.Store.Cells(rec.Keys, extent.MinDay, extent.MaxDay) }) != nil {
				continue
			}
			for _, other := range vouchers[rec.Ref()] { // its record may be another control's
				if r := c.unknown(rec, slices.Concat(v.cells, other.cells)); r != nil && other.host.Node.View.Vouch(rec, func() {}) == nil {
					c.Failf("P7: %s and %s would both vouch for %v, and neither knows of %v", h, other.host, rec, r)
				}
			}
			vouchers[rec.Ref()] = append(vouchers[rec.Ref()], v)
		}
	}
}

// unknown returns a saved row of the shard that is in no write that the cells
// know, and that its record does not cast doubt on, or else nil.
func (c *Cluster) unknown(rec *quorum.Record, cells []store.Cell) *Row {
	known := map[extent.Day]extent.Extent{}
	for _, cell := range cells {
		known[cell.Day] = known[cell.Day].Union(cell.Known.Extent)
	}
	for _, loss := range rec.Losses {
		known[loss.Day] = known[loss.Day].Union(loss.Extent)
	}
	horizon := c.horizon()
	for _, w := range c.ledger.writesIn(rec.Keys) {
		if w.day < horizon || known[w.day].HasWrite(w.keys, w.id) {
			continue
		}
		for _, r := range w.rows {
			if r.saved != never && !doubted(rec, r) && !r.isIn(known[w.day]) {
				return r
			}
		}
	}
	return nil
}

// isIn reports whether any write of the row is among some. The last is the likeliest, since most others were refused.
func (r *Row) isIn(writes extent.Extent) bool {
	at := extent.Range{First: r.series.Key, Last: r.series.Key}
	for _, id := range slices.Backward(r.writes) {
		if writes.HasWrite(at, id) {
			return true
		}
	}
	return false
}

func doubted(rec *quorum.Record, r *Row) bool {
	undated := rows.IsAnnex(r.series.Tenant)
	return slices.ContainsFunc(rec.Doubts, func(d quorum.Doubt) bool { return undated || r.time <= d.Until }) ||
		slices.ContainsFunc(rec.Losses, func(l quorum.Loss) bool {
			return l.Extent.IsEmpty() && (undated || l.MinTime <= r.time && r.time <= l.MaxTime)
		})
}

// audited remembers the rows of the parts that have passed an audit. A run audits thousands of parts every few
// seconds. Each is read every time, but is decoded and checked against the ledger only if it or its claim has changed.
type audited map[xxh3.Uint128][]*Row

// fingerprintOf sums up the bytes of a part and what it claims. It reports false unless every block is intact.
func fingerprintOf(reader *part.Reader, day extent.Day, claimed extent.Extent) (xxh3.Uint128, bool) {
	all := claimed.Append(strconv.AppendBool([]byte(day.String()), reader.Footer().Exact))
	for run := range part.Runs(reader.Footer().Blocks) {
		start, size := len(all), int(part.Bytes(run))
		all = slices.Grow(all, size)[:start+size]
		if reader.ReadRaw(run, all[start:]) != nil {
			return xxh3.Uint128{}, false
		}
		for _, b := range run {
			for _, n := range [...]uint64{b.Keys.First.Hi, b.Keys.First.Lo, b.Keys.Last.Hi, b.Keys.Last.Lo,
				uint64(b.Size), uint64(b.Series), uint64(b.Rows), uint64(b.MinTime), uint64(b.MaxTime)} {
				all = binary.LittleEndian.AppendUint64(all, n)
			}
		}
	}
	return xxh3.Hash128(all), true
}
