package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A batch has a call under way for every parcelsPerCall that it has to make, within these bounds. One cell
	// may have a third of a node's rows, and would end long after the others if it had only its share of the calls.
	leastParcelsAhead, mostParcelsAhead, parcelsPerCall = 2, 12, 24
	// A shipment is committed after slicesPerCommit slices' worth of bytes, then whenever it has doubled, and at least every commitEvery.
	// Each commit holds up the shipment for two fsyncs, and the node's own writes for one.
	slicesPerCommit, commitEvery = 4, time.Second
)

// copyShipments does a batch of shipments. Each of the source's segments that has some of their writes becomes one here.
func (f *Fetcher) copyShipments(ctx, reading context.Context, b *batch) (err error) {
	defer func() {
		if err != nil && !errors.Is(err, errStopped) {
			f.barShipping(b, func(job) bool { return true })
		}
	}()
	var wants extent.ByDay
	for _, j := range b.jobs {
		w := j.from.want // an overtaken batch may have committed some of it
		wants = extent.UnionByDay(wants, extent.ByDay{}.With(w.Day, j.writes).Subtract(f.store.Held(w.Within, w.Day, w.Day)))
	}
	if err := f.awaiting(b, 0); err != nil {
		return err
	}
	all, err := call(reading, f, manifests, b.node, &manifestRequest{wants, min(b.jobs[0].from.sliceBytes, callBytes)})
	if err = f.answered(b, 0, err); err != nil {
		return err
	} else if len(*all) == 0 && len(wants) > 0 {
		return errors.New("the writes have left the peer's log")
	}
	for _, m := range *all {
		if err := f.adopt(ctx, reading, b, wants.ClipTo(m.Keys), m); err != nil {
			return err
		}
	}
	clear(b.errs) // what has left the log is still wanted afterwards
	return nil
}

func (f *Fetcher) countShipment(b *batch, by int) {
	if b.urgency == Bulk {
		return
	}
	now := f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue.intake.change(by, now)
}

// countParcel notes a parcel that is about to be written, and was asked for at an uptime.
func (f *Fetcher) countParcel(b *batch, reply *parcelReply, asked time.Duration) {
	if f.bytesIn.Add(int64(len(reply.Bytes))); b.urgency == Bulk {
		return
	}
	f.cfg.Budget.KeepHeadStart()
	took := f.rt.Uptime() - asked
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue.intake.underWay += took
	f.queue.intake.computing += reply.Computing
}

// parcelsAhead returns how many of a shipment's calls are under way at once, and the memory for them and for the parcel that is being written.
// A parcel has at least one whole write, so it may have any size. They are then fewer, to stay within a ceiling.
func parcelsAhead(sizes []int64, ceiling int64) (ahead int, memory int64) {
	largest := max(slices.Max(sizes), 1)
	ahead = min(max(len(sizes)/parcelsPerCall, leastParcelsAhead), mostParcelsAhead, len(sizes), int(max(ceiling/largest-1, 1)))
	return ahead, int64(ahead+1) * largest
}

// adopt copies one segment's share of a batch. Whatever has come is committed, even if the source then fails.
func (f *Fetcher) adopt(ctx, reading context.Context, b *batch, wants extent.ByDay, m store.Manifest) error {
	if len(m.Ends) != len(m.Bytes) || len(m.Bytes) == 0 || slices.Min(m.Bytes) < 0 {
		return errors.New("malformed manifest")
	}
	ahead, memory := parcelsAhead(m.Bytes, f.parcels.Ceiling())
	if f.parcels.Wait(reading, memory) != nil {
		return errStopped
	}
	defer f.parcels.Release(memory)
	var bytes int64
	for _, size := range m.Bytes {
		bytes += size
	}
	adoption, err := f.store.Adopt(ctx, wants, m.Records, bytes)
	if errors.Is(err, store.ErrNoRoomToAdopt) { // others were planned for the same room
		f.barShipping(b, func(job) bool { return true })
		return errStopped
	} else if err != nil {
		return err
	}
	defer adoption.Close()
	committedAt := f.rt.Uptime()
	commit := func() error {
		bytes := adoption.Uncommitted()
		err := adoption.Commit()
		if committedAt = f.rt.Uptime(); err == nil {
			b.stored += bytes
		}
		return err
	}
	asked := make([]time.Duration, len(m.Ends))
	read := func(ctx context.Context, i int) (*parcelReply, error) {
		asked[i] = f.rt.Uptime()
		order := store.ParcelOrder{Number: m.Number, Salt: m.Salt, Wants: wants, To: m.Ends[i]}
		if i > 0 {
			order.From = m.Ends[i-1]
		}
		return call(ctx, f, fetchParcel, b.node, &parcelRequest{order, b.urgency, f.view.Tenants().Mark(), m.Bytes[i]})
	}
	left, cutShort := m.Bytes, f.awaiting(b, 0)
	if cutShort != nil {
		return cutShort
	}
	f.countShipment(b, 1) // the syncs that begin and end it say nothing of the speed
	ended := sync.OnceFunc(func() { f.countShipment(b, -1) })
	defer ended()
	for reply, err := range sched.Ahead(reading, f.rt, len(m.Ends), ahead, read) {
		if err != nil {
			cutShort = f.answered(b, 0, err)
			break
		}
		_ = f.answered(b, left[0], nil) // it fails only with an error
		f.countParcel(b, reply, asked[len(asked)-len(left)])
		f.view.OverhearTenants(reply.News)
		if cutShort = f.refusePurged(b, reply.Tenants); cutShort != nil {
			break
		}
		err = adoption.Add(reply.Bytes, reply.Tenants)
		rpc.FreeBuffer(reply.Bytes)
		due := adoption.Uncommitted() >= max(slicesPerCommit*b.jobs[0].from.sliceBytes, b.stored) || f.rt.Uptime() >= committedAt+commitEvery
		if left = left[1:]; err == nil && len(left) > 0 && due {
			err = commit()
		}
		if err != nil {
			return err
		} else if len(left) > 0 {
			if cutShort = cmp.Or(f.mayGoOn(b, adoption), f.awaiting(b, 0)); cutShort != nil {
				break
			}
		}
	}
	ended()
	return cmp.Or(commit(), cutShort)
}

// refusePurged stops a batch before it stores the labels or rows of a tenant whose rows of those days are purged.
// The cells with that tenant then come as parts or by id, in which ways the eraser finds every such row.
func (f *Fetcher) refusePurged(b *batch, tenants []string) error {
	if len(tenants) == 0 {
		return nil
	}
	purges := f.view.Tenants().Purges()
	for _, name := range tenants {
		p, purged := purges.Of(name)
		reached := func(j job) bool { return p.Reaches(j.from.want.Day) && p.Keys().Overlaps(j.writes.Hull()) }
		if purged && slices.ContainsFunc(b.jobs, func(j job) bool { return p.Reaches(j.from.want.Day) }) {
			all := !slices.ContainsFunc(b.jobs, reached) // the labels have come from before a split
			f.barShipping(b, func(j job) bool { return all || reached(j) })
			return errStopped
		}
	}
	return nil
}

// mayGoOn stops a batch if this node is so slow that a flush would be done sooner. It also stops one
// that has had its time or its bytes, once it has brought enough to pay for shipping the labels again.
func (f *Fetcher) mayGoOn(b *batch, adoption *store.Adoption) error {
	now := f.rt.Uptime()
	f.mu.Lock()
	got, speed := b.got, f.queue.intake.speed(now)
	f.mu.Unlock()
	var labelBytes int64
	for _, j := range b.jobs {
		labelBytes += j.cargo.labelBytes
	}
	slow := func(j job) bool {
		return b.urgency != Bulk && j.cargo.tooSlowAt(speed, 1-float64(got)/float64(b.bytes+1))
	}
	if slices.ContainsFunc(b.jobs, slow) {
		f.barShipping(b, slow)
		return errStopped
	}
	if (now > b.began+batchTime || got >= f.cfg.CycleBytes) && got >= 3*labelBytes && adoption.HasWrites() {
		return errStopped
	}
	return nil
}

// barShipping has some of a batch's cells come in another way from its source, for a while.
func (f *Fetcher) barShipping(b *batch, barred func(job) bool) {
	jobs, till := slices.DeleteFunc(slices.Clone(b.jobs), func(j job) bool { return !barred(j) }), f.rt.Uptime()+unshippedFor
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, j := range jobs {
		f.queue.unshipped[route{j.from.want.cell(), b.node}] = till
	}
}
