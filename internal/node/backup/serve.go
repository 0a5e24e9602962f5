package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// maxSiftedShare is the largest share of a part's time that is worth decoding the part to pick out.
	// It is higher than for a repair, because a backup keeps what it copies twice.
	maxSiftedShare = 0.95
	// maxCutBlocks is the most blocks that are worth decoding to be rid of the unwanted keys in the first and last.
	maxCutBlocks = 16
	// checkHolderEvery is how often a read that waits looks at its holder's health.
	checkHolderEvery = 5 * time.Second
)

var (
	errNoWrite = errors.New("no write is asked for")
	errUnwell  = errors.New("it has become unwell")
)

var read = rpc.NewMethod[readRequest, Slices]("backup.read").On(rpc.Bulk)

// readRequest asks a holder for no more bytes than the caller has room for.
type readRequest struct {
	Need *query.Need
	Room int64
	// LongBytes is that of a Reading.
	LongBytes int64 `cbor:",omitempty"`
}

// A holder whose disk hangs only on reads answers pings, and is not found unwell.
const (
	// holderPatience is how long a read waits for a holder before it tries the others.
	holderPatience = 15 * time.Second
	// laggardFor is how long that holder is then asked last, and waited for in full.
	laggardFor = 5 * time.Minute
)

// Server is a node's end of a backup and of a restore, both as the node that the operator calls and as a holder.
type Server struct {
	*salvage.Receiver
	peers  ask.Peers
	reader *query.Reader
	store  *store.Store
	budget *pace.Budget
	// reading bounds the slices in memory.
	reading  *sched.Semaphore
	laggards rpc.Laggards
}

// NewServer returns a Server that already answers those of other nodes.
func NewServer(peers ask.Peers, receiver *salvage.Receiver, reader *query.Reader, st *store.Store, budget *pace.Budget) *Server {
	s := &Server{Receiver: receiver, peers: peers, reader: reader, store: st, budget: budget}
	s.reading = sched.NewSemaphore(peers.Runtime, readsAtOnce)
	read.Handle(peers.Endpoint, s.serveRead)
	readPiece.Handle(peers.Endpoint, s.servePiece)
	return s
}

// Outline implements Cluster.
func (s *Server) Outline(ctx context.Context, req *Inquiry) (*Outline, error) {
	view := s.peers.View
	if err := view.Unready(); err != nil {
		return nil, err
	}
	now, doubt := view.Clock.Now()
	outline := &Outline{Cluster: s.peers.Endpoint.Cluster(), Now: now.UnixMilli(), InDoubt: doubt != nil, Version: view.ClusterVersion()}
	visible := query.Visible{Horizon: view.Horizon(), PurgeLine: view.PurgeLine(), Policies: view.Tenants()}
	if req.Confirm {
		var err error
		if visible, err = s.reader.Visible(ctx); err != nil {
			return nil, err
		} else if !visible.Unconfirmed.IsEmpty() {
			outline.Unconfirmed = visible.Unconfirmed.List[0].Cause
		}
	}
	outline.AllPurges = visible.AllPurges
	outline.Exemptions = outline.Version >= compat.V8 // the policies below may be newer than the view
	outline.Horizon, outline.PurgeLine, outline.Policies = visible.Horizon, visible.PurgeLine, visible.Policies.Version
	for policy := range visible.Policies.WithAnnexes() {
		if policy.From() > math.MinInt64 {
			outline.Cuts = append(outline.Cuts, place.Cut{Tenant: policy.Name, Before: policy.From()})
		}
		if policy.DeletedForGood() {
			outline.Closed = append(outline.Closed, place.Cut{Tenant: policy.Name, Before: policy.Floor})
		}
		if policy.Floor > policy.Purged {
			outline.Coming = append(outline.Coming, place.Cut{Tenant: policy.Name, Before: policy.Floor})
		}
		outline.Cuts = append(outline.Cuts, policy.SeriesPurges(tenant.Hidden)...)
		for _, d := range policy.Series {
			if d.Stage == tenant.GivenUp {
				outline.Coming = append(outline.Coming, tenant.PurgeOf(policy.Name, d.Scope))
			}
		}
		outline.Exemptions = outline.Exemptions || len(policy.AllSeries())+len(policy.UndoneSeries) > 0
	}
	outline.Deletions, outline.Tenure = deletionsIn(visible.Policies), view.Tenure().ID
	outline.Purges = visible.Policies.Purges()
	for _, n := range view.Roster() {
		if !n.Forgotten {
			outline.URLs = append(outline.URLs, n.URL)
		}
	}
	unplaced := extent.Ranges{extent.All}
	for _, rec := range view.Table() {
		outline.Shards, unplaced = append(outline.Shards, rec.Keys), unplaced.Subtract(extent.Ranges{rec.Keys})
	}
	outline.Shards = append(outline.Shards, unplaced...)
	outline.Lost, outline.Marks = lostIn(view.Table(), outline.Cluster), marksIn(view.Table())
	if req.Ended != nil {
		if ended, err := s.EndGaps(ctx, req.Ended); err == nil { // backups, and restores for holes, go on without control
			outline.Ended = ended.Endings
		}
	}
	return outline, nil
}

// lostIn returns what the accepted losses cover, and the marks of rows that are not to come.
func lostIn(table quorum.Table, own quorum.ClusterID) []place.Region {
	regions := []place.Region{} // the commands of release 0.7.1 take nil for an older node's
	for _, rec := range table {
		for _, loss := range rec.Losses {
			region := place.Region{Keys: extent.Ranges{rec.Keys}, At: loss.RecordedAt()}
			if u := loss.Unrestored; loss.IsMark() {
				if u.Pending || len(u.Keys) == 0 {
					continue
				}
				if region.Keys = (extent.Ranges{u.Keys.Hull()}); u.Restore.Source == own { // as in its gap
					region.Backup = place.ID(u.Restore.Backup)
				}
			}
			for _, region.Times = range loss.Covers() {
				regions = append(regions, region)
			}
		}
	}
	return regions
}

func deletionsIn(policies tenant.Policies) place.Deletions {
	all := place.Deletions{}
	for _, r := range policies.All() {
		if len(r.Reopenings) == 0 {
			continue
		}
		if all[r.Name] = r.Reopenings; r.DeletedForGood() {
			all[r.Name] = append(slices.Clip(r.Reopenings), r.Floor)
		}
	}
	return all
}

// Survey implements Cluster.
func (s *Server) Survey(ctx context.Context, h *Holdings) (*query.Needs, error) {
	return s.reader.Needs(ctx, h.Keys, h.Horizon, h.Held)
}

// Read implements Cluster.
func (s *Server) Read(ctx context.Context, need *query.Need) (*Slices, error) {
	return s.read(ctx, &Reading{Need: *need})
}

func (s *Server) read(ctx context.Context, need *Reading) (*Slices, error) {
	if need.Extent.IsEmpty() {
		return nil, errNoWrite
	}
	var likely, unlikely []quorum.NodeID
	for _, n := range need.Holders {
		if e := s.peers.Endpoint; e.Suspect(n) || e.Slow(n) || s.laggards.Has(n, s.peers.Runtime.Uptime()) {
			unlikely = append(unlikely, n)
		} else {
			likely = append(likely, n)
		}
	}
	reasons := []string{"no node that answered holds some writes that may have been saved; see `stemma holes`"}
	holders := slices.Concat(likely, unlikely)
	for i := 0; i < len(holders); i++ {
		n, from := holders[i], s.readFrom
		if i < len(likely) && len(holders) > 1 {
			from = s.readWhileWell
		}
		switch reply, err := from(ctx, n, need); {
		case errors.Is(err, errUnwell):
			holders = append(holders, n)
		case err != nil:
			reasons = append(reasons, fmt.Sprintf("%s: %v", n, err))
		case len(reply.Slices) > 0:
			return reply, nil
		}
	}
	return nil, errors.New(strings.Join(reasons, "; "))
}

// readWhileWell is readFrom, but ends with errUnwell if the holder is found unwell, or lags. A node with a hung disk still answers pings.
func (s *Server) readWhileWell(ctx context.Context, holder quorum.NodeID, need *Reading) (*Slices, error) {
	ctx, cancel := context.WithCancel(ctx)
	unwell, watcher := false, sched.NewGroup(s.peers.Runtime)
	watcher.Go(func() {
		rt := s.peers.Runtime
		for began := rt.Uptime(); !unwell && sched.Sleep(ctx, rt, checkHolderEvery); {
			unwell = s.peers.Endpoint.Slow(holder)
			if now := rt.Uptime(); now-began >= holderPatience {
				s.laggards.Note(holder, now+laggardFor)
				unwell = true
			}
		}
		cancel()
	})
	reply, err := s.readFrom(ctx, holder, need)
	cancel()
	if watcher.Wait(); err != nil && unwell {
		err = errUnwell
	}
	return reply, err
}

// readFrom makes room for a long block before it comes.
func (s *Server) readFrom(ctx context.Context, holder quorum.NodeID, need *Reading) (*Slices, error) {
	for room := int64(pace.SlotBytes); ; {
		reply, err := ask.Long(ctx, s.peers, read, holder, &readRequest{&need.Need, room, need.LongBytes})
		if err != nil || reply.Withheld <= room {
			return reply, err
		}
		if room = reply.Withheld; room > rpc.MaxBulkBytes {
			return nil, fmt.Errorf("a block of %d bytes is over the limit of %d", room, rpc.MaxBulkBytes)
		}
		if err := pace.Widen(ctx, room); err != nil {
			return nil, err
		}
	}
}

// readsAtOnce is how many reads a node serves side by side.
const readsAtOnce = 4

// serveRead returns no slices if this node has none of the writes.
func (s *Server) serveRead(ctx context.Context, req *readRequest) (*Slices, error) {
	if req.Need == nil {
		return nil, errNoWrite
	}
	if err := s.reading.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.reading.Release()
	return s.readOwn(s.budget.For(ctx, pace.Balance), req.Need, req.Room, req.LongBytes)
}

func (s *Server) readOwn(ctx context.Context, need *query.Need, room, longBytes int64) (*Slices, error) {
	if need.Logged {
		return s.readLogged(ctx, need, room)
	}
	terms := store.Terms{MaxBytes: sliceBytes}
	offer, err := s.store.Offer(ctx, need.Day, need.Extent, terms)
	if err == nil && len(offer.Parts) == 0 && !offer.Unflushed.IsEmpty() {
		if err = s.store.FlushWrites(ctx, need.Day, offer.Unflushed); err == nil {
			offer, err = s.store.Offer(ctx, need.Day, need.Extent, terms)
		}
	}
	if err != nil {
		return nil, err
	}
	var size int64
	for i, p := range offer.Parts {
		offer.Parts[i].Blocks = salvage.FirstRun(p.Blocks) // the next offer has the rest
		if p = offer.Parts[i]; salvage.GoesInPieces(p.Blocks, longBytes) {
			long := &Piece{Holder: s.peers.View.Self(), Day: need.Day, Part: p.Info.ID, Block: p.Blocks[0]}
			slice, _ := sliceOf(need, p)
			return &Slices{Slices: []place.Slice{slice}, Long: long, Purges: s.purgesIn(need)}, nil
		}
		size += part.Bytes(p.Blocks)
	}
	if err := s.budget.CheckBody(size); err != nil {
		return nil, err
	} else if size > room {
		return &Slices{Withheld: size}, nil
	}
	buf, used := rpc.NewBuffer(int(size)), int64(0)
	reply := new(Slices)
	for _, p := range offer.Parts {
		slice, err := s.readSlice(ctx, need, p, buf[used:])
		if err != nil {
			return nil, err
		}
		reply.Slices, used = append(reply.Slices, slice), used+part.Bytes(slice.Blocks)
	}
	reply.Payload = rpc.Payload{Bytes: buf[:used], Recycle: true}
	reply.Purges = s.purgesIn(need)
	return reply, nil
}

// purgesIn returns the decided purges that reach a need's keys and day.
func (s *Server) purgesIn(need *query.Need) (purges []place.Cut) {
	keys := need.Extent.Hull()
	for policy := range s.peers.View.Tenants().WithAnnexes() {
		for _, cut := range append(policy.SeriesPurges(tenant.GivenUp), place.Cut{Tenant: policy.Name, Before: policy.KeptFrom()}) {
			if cut.Reaches(need.Day) && keys.Overlaps(cut.Keys()) {
				purges = append(purges, cut)
			}
		}
	}
	return purges
}

// sliceOf returns an offered part's blocks as a slice of the needed keys, and those keys.
func sliceOf(need *query.Need, p store.OfferedPart) (place.Slice, extent.Range) {
	keys, _ := need.Extent.Hull().Intersect(part.KeysOf(p.Blocks))
	return place.Slice{Day: need.Day, Extent: p.Info.Extent.Clip(keys), Tenants: p.Tenants, Blocks: p.Blocks}, keys
}

// readSlice puts an offered part's blocks at the start of buf, less the rows that plainly are not needed.
// A part does not say which rows came from which write, but those of the needed writes lie in the need's periods.
func (s *Server) readSlice(ctx context.Context, need *query.Need, p store.OfferedPart, buf []byte) (_ place.Slice, err error) {
	slice, keys := sliceOf(need, p)
	sieve := &store.Sieve{Part: p.Info.ID, Keys: keys}
	switch {
	case p.Info.Rows > 0 && !need.Extent.Contains(slice.Extent) && need.Periods.ShareOf(p.Info.MinTime, p.Info.MaxTime) <= maxSiftedShare:
		slice.Extent, sieve.Periods = slice.Extent.Intersect(need.Extent), need.Periods
	case len(p.Blocks) <= maxCutBlocks && keys != part.KeysOf(p.Blocks):
		sieve.Periods = extent.Periods{{MinTime: math.MinInt64, MaxTime: math.MaxInt64}}
	default:
		return slice, s.store.ReadBlocks(ctx, need.Day, p.Info.ID, p.Blocks, buf)
	}
	// Each run is decoded in a step of its own, so that requests get the processors in between.
	slice.Blocks = nil
	for run := range part.Runs(p.Blocks) {
		sifted, err := s.store.ReadSifted(ctx, need.Day, sieve, run, buf[part.Bytes(slice.Blocks):])
		if err != nil {
			return slice, err
		}
		slice.Blocks = append(slice.Blocks, sifted...)
	}
	return slice, nil
}
