package verify

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// This file is a replica's side of verify: it reads rows, from every live part, which it
// opens by name and reads past every cache, and uses the index only to find the files.

const (
	// scanRows is about how many rows of parts one call sums. The next call goes on from there.
	scanRows = 4 << 20
	// rowsPerSeries is what opening a series counts for against scanRows.
	rowsPerSeries = 32
	// bytesPerRow is how much of a block of larger rows counts as one. A call holds all its blocks, but for their long series.
	bytesPerRow = 8
	// hourMillis is the grain of sums, so that a row in flight puts only its hour in question.
	hourMillis = 60 * 60 * 1000
)

// errDamaged reports that a scan found a bad or missing file, which the store now knows of.
var errDamaged = errors.New("repair has been told")

var (
	daysMethod = rpc.NewMethod[scanRequest, []dayWrites]("verify.days")
	sumsMethod = rpc.NewMethod[scanRequest, sumsReply]("verify.sums", errDamaged)
	rowsMethod = rpc.NewMethod[scanRequest, rowsReply]("verify.rows", errDamaged).On(rpc.Rows)
)

type scanRequest struct {
	// Shard is nil for a closed day.
	Shard *quorum.Record
	Day   extent.Day
	Keys  extent.Ranges
	// From and To, in milliseconds since the day's start, bound the rows to show. Sums are of the whole day.
	From, To int64
	// Await is what the replica should hold before it reads, if that takes no longer than Patience.
	Await    extent.Extent
	Patience time.Duration
}

// dayWrites is a day on which a replica knows of writes, and their number.
type dayWrites struct {
	Day    extent.Day
	Writes int64
}

// sumsReply has a sum for every key and hour with rows, from the first asked for to Last.
type sumsReply struct {
	Sums []keySum
	Last extent.Key
	// Share is about how much of the work that was asked for this is, from 0 to 1.
	Share float64
}

type keySum struct {
	_    struct{} `cbor:",toarray"`
	Key  extent.Key
	Hour int64
	Rows int64
	Hash uint64
}

type rowsReply struct {
	// TooMany takes the place of all else if the rows must be asked for in halves.
	TooMany bool
	Series  []seriesRows
	// Claimed is what the index says that the rows read include. Held is taken after
	// they were read, so it has every write that any of them came in.
	Claimed, Held extent.Extent
	// givenUp is taken after that too, so it covers all that the replica had erased.
	givenUp
}

type seriesRows struct {
	Series  rows.Series
	Samples rows.Samples
}

func (v *Verifier) serveDays(_ context.Context, req *scanRequest) (*[]dayWrites, error) {
	if err := v.checkSeat(req); err != nil {
		return nil, err
	}
	var days []dayWrites
	for _, cell := range v.store.Cells(req.Keys.Hull(), v.View.PurgeLine(), extent.MaxDay) {
		days = append(days, dayWrites{cell.Day, cell.Known.Extent.IDs().Count()})
	}
	return &days, nil
}

// checkSeat fails if this node has left the shard since the request's epoch, as it
// may have released its rows. Splits and other members' moves do not spoil a scan.
func (v *Verifier) checkSeat(req *scanRequest) error {
	self := v.View.Self()
	switch {
	case len(req.Keys) == 0:
		return errors.New("the request names no keys")
	case req.Shard == nil:
		return nil
	case req.Shard.Member(self) == nil:
		return errors.New("the request names no shard of this node")
	}
	v.View.Adopt(req.Shard)
	current := v.View.Shards(req.Shard.Keys)
	if len(current) == 0 {
		return quorum.ErrUnproven
	}
	for _, r := range current {
		if seat := r.Member(self); seat == nil || seat.Since != req.Shard.Member(self).Since {
			return &quorum.StaleError{Records: current}
		}
	}
	return nil
}

func (v *Verifier) serveSums(ctx context.Context, req *scanRequest) (*sumsReply, error) {
	s, err := v.openScan(ctx, req)
	if err != nil {
		return nil, err
	}
	defer s.close()
	reply := &sumsReply{}
	reply.Last, reply.Share = s.limit(v.scanRows)
	err = s.each(ctx, req.Day.Start(), req.Day.End(), func(series *rows.Series, samples *rows.Samples) bool {
		for from := 0; from < samples.Len(); {
			hour := (samples.Times[from] - req.Day.Start()) / hourMillis
			to, _ := slices.BinarySearch(samples.Times, req.Day.Start()+(hour+1)*hourMillis)
			reply.add(keySum{Key: series.Key, Hour: hour, Rows: int64(to - from), Hash: hashRows(series, samples, from, to)})
			from = to
		}
		return true
	})
	return reply, cmp.Or(err, v.checkSeat(req))
}

// add includes the sum of some rows of one series. Series that share a key share their sums.
func (r *sumsReply) add(sum keySum) {
	for i := len(r.Sums) - 1; i >= 0 && r.Sums[i].Key == sum.Key; i-- {
		if earlier := &r.Sums[i]; earlier.Hour == sum.Hour {
			earlier.Rows, earlier.Hash = earlier.Rows+sum.Rows, earlier.Hash+sum.Hash
			return
		}
	}
	r.Sums = append(r.Sums, sum)
}

// hashRows returns the sum of a hash of the series with each of samples[from:to], so it does not matter where a replica cuts its runs.
func hashRows(series *rows.Series, samples *rows.Samples, from, to int) (sum uint64) {
	name := xxh3.HashStringSeed(series.Labels, xxh3.HashString(series.Tenant))
	var row [24]byte
	for i := from; i < to; i++ {
		rest := name
		if extra := samples.Extra(i); extra != "" {
			rest = xxh3.HashStringSeed(extra, name)
		}
		binary.LittleEndian.PutUint64(row[0:], uint64(samples.Times[i]))
		binary.LittleEndian.PutUint64(row[8:], samples.Values[i])
		binary.LittleEndian.PutUint64(row[16:], rest)
		sum += xxh3.Hash(row[:])
	}
	return sum
}

func (v *Verifier) serveRows(ctx context.Context, req *scanRequest) (*rowsReply, error) {
	if err := v.checkSeat(req); err != nil {
		return nil, err
	}
	v.awaitHeld(ctx, req)
	s, err := v.openScan(ctx, req)
	if err != nil {
		return nil, err
	}
	defer s.close()
	reply := &rowsReply{Claimed: s.claimed}
	room := int64(detailBytes)
	err = s.each(ctx, req.Day.Start()+req.From, req.Day.Start()+req.To, func(series *rows.Series, samples *rows.Samples) bool {
		if room -= samples.Bytes() + int64(len(series.Labels)); room < 0 && (req.From < req.To || len(req.Keys) > 1) {
			reply = &rowsReply{TooMany: true}
			return false
		}
		if n := len(reply.Series); n == 0 || !rows.Same(&reply.Series[n-1].Series, series) {
			reply.Series = append(reply.Series, seriesRows{Series: *series})
		}
		reply.Series[len(reply.Series)-1].Samples.AppendAll(samples)
		return true
	})
	if err != nil || reply.TooMany {
		return reply, err
	}
	err = v.store.Sync(ctx)
	held := v.held(req)
	if req.Shard == nil && !held.Contains(s.claimed.ClipTo(req.Keys)) {
		return nil, errHandedOver
	}
	reply.Held, reply.givenUp = held.Union(s.claimed), v.givenUpIn(req.Keys)
	return reply, cmp.Or(err, v.checkSeat(req))
}

func (v *Verifier) held(req *scanRequest) extent.Extent {
	for _, cell := range v.store.Cells(req.Keys.Hull(), req.Day, req.Day) {
		return cell.Held
	}
	return extent.Extent{}
}

func (v *Verifier) awaitHeld(ctx context.Context, req *scanRequest) {
	patience := req.Patience
	if v.View.PastDays().Closed(req.Day) { // perhaps since the run began, and a member then fetches none of it
		patience = min(patience, latePatience)
	}
	ctx, cancel := v.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	for {
		grown := v.store.Changes()
		if v.held(req).Contains(req.Await) || !v.Runtime.Wait(ctx, grown, sched.Forever) {
			return
		}
	}
}

// scan reads some keys of one day from a snapshot.
type scan struct {
	store    *store.Store
	snapshot *store.Snapshot
	keys     extent.Ranges
	parts    []openPart
	heads    []store.HeadView
	claimed  extent.Extent
	purgesOf tenant.ByTenant
	// runBytes is how much of one series is joined at a time.
	runBytes int64
}

type openPart struct {
	*store.Part
	reader *part.Reader
	file   io.Closer
}

func (v *Verifier) openScan(ctx context.Context, req *scanRequest) (*scan, error) {
	if err := v.checkSeat(req); err != nil {
		return nil, err
	}
	s := &scan{store: v.store, snapshot: v.store.Snapshot(req.Keys.Hull(), req.Day, req.Day), keys: req.Keys}
	s.purgesOf, s.runBytes = v.givenUpIn(req.Keys).purges(), v.store.MaxSeriesBytes()
	var extents []extent.Extent
	for _, day := range s.snapshot.Days {
		for _, p := range day.Parts {
			reader, file, err := p.Afresh(ctx)
			if err != nil {
				err = s.fail(ctx, p, err)
				s.close()
				return nil, err
			}
			s.parts, extents = append(s.parts, openPart{p, reader, file}), append(extents, p.Extent)
		}
		for _, h := range day.Heads {
			s.heads, extents = append(s.heads, h), append(extents, h.Extent)
		}
	}
	s.claimed = extent.UnionAll(extents...).Clip(req.Keys.Hull())
	return s, nil
}

func (s *scan) close() {
	for _, p := range s.parts {
		_ = p.file.Close() // only read
	}
	s.snapshot.Close()
}

// fail tells the store of a part that could not be read.
func (s *scan) fail(ctx context.Context, p *store.Part, err error) error {
	s.store.Fail(ctx, p, err)
	if _, ok := errors.AsType[*part.CorruptError](err); ok || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; %w", err, errDamaged)
	}
	return err
}

// blocks returns the part's blocks on the scan's keys, and the keys that it answers for there.
func (s *scan) blocks(p openPart) ([]part.Block, extent.Ranges) {
	keys := s.keys.Intersect(p.Extent.Keys())
	return slices.DeleteFunc(slices.Clone(p.reader.Footer().Blocks), func(b part.Block) bool { return !keys.Overlaps(b.Keys) }), keys
}

// limit cuts the scan short where its parts reach about budget rows. It returns
// the last key, and the share of the parts' rows that is left in the scan.
func (s *scan) limit(budget int64) (last extent.Key, share float64) {
	var all []part.Block
	for _, p := range s.parts {
		blocks, _ := s.blocks(p)
		all = append(all, blocks...)
	}
	slices.SortFunc(all, func(a, b part.Block) int { return a.Keys.Last.Compare(b.Keys.Last) })
	var total int64
	for _, b := range all {
		before := total
		if total += max(b.Rows, b.Size/bytesPerRow) + rowsPerSeries*b.Series; before < budget && budget <= total {
			s.keys = s.keys.Intersect(extent.Ranges{{Last: b.Keys.Last}})
		}
	}
	return s.keys[len(s.keys)-1].Last, float64(budget) / float64(max(total, budget))
}
