package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// creation is one backup being made.
type creation struct {
	rt       sched.Runtime
	from     Cluster
	to       place.Place
	outline  *Outline
	draft    *place.Draft
	progress Progress
	copied   atomic.Int64
	// purges are those that nodes erase.
	purges tenant.ByTenant
	learnt *lessons
	// unread counts the files that may still have some, since they could not be read.
	unread int
	// turns is held by each cell that is being copied.
	turns *sched.Semaphore
	// failure ends the backup, and leaves it unfinished. Rows that the cluster cannot supply are only a gap.
	failure sched.FirstError
}

// lessons is what one attempt at a backup passes to the next.
type lessons struct {
	// least is the lowest history that can take the backup.
	least place.History
	// tenures has those of control that have been seen.
	tenures map[uint64]bool
	// horizon is set once an attempt has met another tenure. The next one keeps it.
	horizon *extent.Day
}

// shard is how far the backup has got with some keys.
type shard struct {
	keys extent.Range
	// owed is what the first vouched survey called for. Later writes are left to the next backup, or this would never end.
	// It leaves out whatever is in the gaps that the survey named, so it stands only as long as those do.
	owed    extent.ByDay
	beside  []query.Lack
	vouched bool
	// gaps are the latest round's, and done says that another round would not close them.
	gaps []place.Gap
	done bool
	// advanced says that the round copied some of what is owed.
	advanced bool
}

// Create backs a cluster up. If the cluster cannot supply every saved row, the backup is partial and names its gaps.
func Create(ctx context.Context, from Cluster, to place.Place, progress Progress) (place.Summary, error) {
	learnt := &lessons{tenures: map[uint64]bool{}}
	for attempt := 1; ; attempt++ {
		summary, err := create(ctx, from, to, learnt, progress, attempt < purgeAttempts)
		if errors.Is(err, errNewTenure) && len(learnt.tenures) <= maxTenures {
			attempt--
			continue
		}
		back, isBack := errors.AsType[*place.PutBackError](err)
		if !isBack {
			if errors.Is(err, errPurged) {
				continue
			}
			return summary, err
		}
		// The attempt may only have begun before the purge, or through a node that had yet to hear of it.
		outline, err := confirmedOutline(ctx, to.Runtime, from.Outline, patience)
		if err != nil {
			return place.Summary{}, err
		}
		if attempt >= purgeAttempts || back.Overrun || len(outline.lines().Lacks(back.Purges)) > 0 {
			learnt.least = back.History + 1
		}
	}
}

// create is one attempt. If rows are purged meanwhile, it gives way to the next or, if none follows, names them as gaps.
func create(ctx context.Context, from Cluster, to place.Place, learnt *lessons, progress Progress, nextFollows bool) (place.Summary, error) {
	outline, err := firstOutline(ctx, from)
	if err != nil {
		return place.Summary{}, err
	}
	outline.Purges, outline.Coming = outline.decidedPurges(), nil // the backup may lack any row of either, so it takes none
	// Even in doubt that time has passed, as an expiry needs. This machine's clock may be the cause of the doubt.
	rt, began := to.Runtime, time.UnixMilli(outline.Now)
	learnt.tenures[outline.Tenure] = true
	if learnt.horizon != nil {
		outline.Horizon, learnt.horizon = min(outline.Horizon, *learnt.horizon), nil
	}
	draft, err := to.Begin(ctx, outline.Cluster, outline.lines(), began, learnt.least)
	if err != nil {
		return place.Summary{}, err
	}
	c := &creation{rt: rt, from: from, to: to, outline: outline, draft: draft, progress: progress, turns: sched.NewSemaphore(rt, slicesAtOnce)}
	c.learnt = learnt
	ended := draft.EndedByTenure()
	draft.NoteEnded(slices.Concat(outline.Ended, ended))
	for {
		gaps, last, err := c.copyAndConfirm(ctx)
		if err == nil {
			err = c.rescue(ctx, gaps)
		}
		if err != nil {
			return place.Summary{}, fmt.Errorf("backup %s is unfinished, and the next will use what it has copied: %w", draft.ID(), err)
		}
		purged := c.purgedSince(last)
		if len(purged) > 0 && nextFollows {
			return place.Summary{}, errPurged
		}
		gaps = append(gaps, gapsOf(purged)...)
		draft.NotePurgeLine(last.PurgeLine)
		draft.NotePurges(last.decidedPurges())
		draft.NoteLosses(last.Lost)
		draft.NoteSeries(last.Exemptions, c.cleared())
		draft.NoteConfirmed(last.Unconfirmed == "")
		if len(gaps) > 0 {
			ended = append(ended, quorum.Ending{Gaps: draft.ID().Gaps(), From: extent.MinDay})
		}
		noteEnded(ctx, from, outline, ended)
		if summary, err := draft.Finish(ctx, gaps, last.Cuts, last.Policies); !errors.Is(err, place.ErrOvertaken) {
			summary.Unerased = c.unread
			return summary, err
		}
	}
}

// copyAndConfirm copies all, and returns the outline that the members confirm afterwards: a tenant may have been purged meanwhile.
// The backup keeps the horizon with which it began, unless older days turn out to be open or its first have been purged.
func (c *creation) copyAndConfirm(ctx context.Context) (gaps []place.Gap, last *Outline, err error) {
	for {
		if err = c.replacePurged(ctx); err != nil {
			return nil, nil, err
		}
		if gaps, err = c.copyAll(ctx); err != nil {
			return nil, nil, err
		}
		wait := patience
		if place.IsPartial(gaps) {
			wait = 0
		}
		last, err = confirmedOutline(ctx, c.rt, c.look, wait)
		if err = cmp.Or(c.failure.Err(), err); err != nil {
			return nil, nil, err
		}
		if last.PurgeLine <= c.outline.Horizon && c.outline.Horizon <= last.Horizon {
			break
		}
		c.outline.Horizon = last.Horizon
		if err := c.draft.MoveHorizon(ctx, last.Horizon); err != nil {
			return nil, nil, err
		}
	}
	if last.Unconfirmed != "" && !place.IsPartial(gaps) {
		gaps = append(gaps, place.Gap{
			Keys: extent.All, MinTime: math.MinInt64, MaxTime: c.outline.Horizon.Start() - 1,
			Cause: "the retention and the tenants' deletions could not be confirmed: " + last.Unconfirmed,
		})
	}
	return gaps, last, nil
}

// confirmedOutline asks until the members have confirmed the outline, or have not for some time.
func confirmedOutline(ctx context.Context, rt sched.Runtime, ask func(context.Context, *Inquiry) (*Outline, error), wait time.Duration) (*Outline, error) {
	for deadline := rt.Uptime() + wait; ; {
		outline, err := insist(ctx, rt, ask, &Inquiry{Confirm: true})
		if err != nil || outline.Unconfirmed == "" || rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, pause) {
			return outline, err
		}
	}
}

// copyAll goes over the shards until each is done, or nothing has come for patience.
func (c *creation) copyAll(ctx context.Context) (gaps []place.Gap, err error) {
	defer c.keepLooking(ctx)()
	var all []*shard
	for _, keys := range c.outline.Shards {
		all = append(all, &shard{keys: keys})
	}
	var deadline time.Duration
	for open := slices.Clone(all); ; {
		held := c.draft.Held()
		if err := c.failure.Each(c.rt, len(open), slicesAtOnce, func(i int) error { return c.copyShard(ctx, open[i], held) }); err != nil {
			return nil, err
		}
		if deadline == 0 || slices.ContainsFunc(open, func(s *shard) bool { return s.advanced }) {
			deadline = c.rt.Uptime() + patience
		}
		open = slices.DeleteFunc(open, func(s *shard) bool { return s.done })
		if len(open) == 0 || c.rt.Uptime() > deadline || !sched.Sleep(ctx, c.rt, pause) {
			break
		}
	}
	held := c.draft.Held()
	for _, s := range all {
		for _, g := range s.gaps {
			// The place may have what a restore has yet to give.
			if rest, missing := g.Without(held); !g.IsPending() {
				gaps = append(gaps, g)
			} else if missing {
				gaps = append(gaps, rest)
			}
		}
	}
	return gaps, ctx.Err()
}

func (c *creation) copyShard(ctx context.Context, s *shard, held extent.ByDay) error {
	needs, err := insist(ctx, c.rt, c.from.Survey, &Holdings{Keys: s.keys, Horizon: c.outline.Horizon, Held: held.Clip(s.keys)})
	if err != nil {
		return err
	}
	cells := s.stillOwed(needs)
	before := slices.Clone(cells)
	s.gaps, s.done, s.advanced = nil, !needs.Unvouched, false
	for _, g := range needs.Gaps {
		s.gaps = append(s.gaps, gapOf(g))
	}
	refusals := make([]error, len(cells))
	err = c.failure.Each(c.rt, len(cells), slicesAtOnce, func(i int) error {
		if err := c.turns.Acquire(ctx); err != nil {
			return err
		}
		defer c.turns.Release()
		refusals[i] = c.copyCell(ctx, &cells[i])
		return c.failure.Err()
	})
	for i, cell := range cells {
		s.advanced = s.advanced || (s.vouched && !cell.Extent.Equal(before[i].Extent))
		if lacking := cell.Extent.Subtract(cell.Accepted); refusals[i] != nil && !lacking.IsEmpty() {
			gap := place.Gap{Keys: lacking.Hull(), MinTime: cell.Day.Start(), MaxTime: cell.Day.End(), Cause: refusals[i].Error(), Writes: lacking}
			if n := len(cell.Periods); n > 0 {
				gap.MinTime, gap.MaxTime = cell.Periods[0].MinTime, cell.Periods[n-1].MaxTime
			}
			s.gaps, s.done = append(s.gaps, gap), false
		}
	}
	return err
}

func gapOf(l query.Lack) place.Gap {
	return place.Gap{
		Keys: l.Shard, MinTime: l.MinTime, MaxTime: l.MaxTime, Cause: l.Cause, Accepted: l.Accepted,
		Writes: l.Writes, Settled: l.Settled, At: l.RecordedAt,
	}
}

// stillOwed returns the needs that the backup must meet. A write that two members no longer know was never saved.
func (s *shard) stillOwed(needs *query.Needs) []query.Need {
	if !s.vouched || anyEnded(s.beside, needs.Gaps) {
		s.owed, s.beside, s.vouched = writesOf(needs.Cells), needs.Gaps, !needs.Unvouched
	}
	for i, cell := range needs.Cells {
		needs.Cells[i].Extent = cell.Extent.Intersect(s.owed.On(cell.Day))
	}
	return needs.Cells
}

func writesOf(cells []query.Need) extent.ByDay {
	each := make([]extent.ByDay, len(cells))
	for i, cell := range cells {
		each[i] = extent.ByDay{}.With(cell.Day, cell.Extent)
	}
	return extent.UnionByDay(each...)
}

// anyEnded reports whether some earlier gap is not among the present ones.
func anyEnded(earlier, present []query.Lack) bool {
	spanOf := func(g query.Lack) [4]any { return [4]any{g.Shard, g.MinTime, g.MaxTime, g.Accepted} }
	stands := make(map[[4]any]bool, len(present))
	for _, g := range present {
		stands[spanOf(g)] = true
	}
	return slices.ContainsFunc(earlier, func(g query.Lack) bool { return !stands[spanOf(g)] })
}

// copyCell takes what it has copied out of the cell, and returns why the cluster did not supply the rest.
func (c *creation) copyCell(ctx context.Context, cell *query.Need) (refusal error) {
	for !cell.Extent.IsEmpty() && c.failure.Err() == nil {
		reply, err := c.from.Read(ctx, cell)
		if err != nil {
			// If it is the node that is called which has gone, every other cell would wait for it in turn.
			_, gone := insist(ctx, c.rt, c.from.Outline, &Inquiry{})
			c.failure.Set(gone)
			return err
		}
		before := cell.Extent
		for _, slice := range reply.Slices {
			cell.Extent = cell.Extent.Subtract(slice.Extent)
		}
		if cell.Extent.Equal(before) {
			return errors.New("the rows that came are not those asked for")
		}
		if err = c.store(ctx, reply); errors.Is(err, syscall.EFBIG) { // one long block must not stop every backup
			cell.Extent = before
			return err
		}
		c.failure.Set(err)
		c.progress(c.copied.Add(int64(len(reply.Bytes))))
		rpc.FreeBuffer(reply.Bytes)
	}
	return nil
}

func (c *creation) store(ctx context.Context, reply *Slices) error {
	ends := make([]int64, len(reply.Slices)+1)
	for i, slice := range reply.Slices {
		if ends[i+1] = ends[i] + part.Bytes(slice.Blocks); ends[i+1] <= ends[i] || ends[i+1] > int64(len(reply.Bytes)) {
			return errors.New("the bytes that came are not those of the blocks listed")
		}
	}
	c.draft.NotePurges(reply.Purges)
	return sched.Each(c.rt, len(reply.Slices), slicesAtOnce, func(i int) error {
		reply.Slices[i].Awaits = c.draft.NextLook()
		return c.add(ctx, reply.Slices[i], reply.Bytes[ends[i]:ends[i+1]])
	})
}
