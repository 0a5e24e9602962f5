package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// beatsPerSilence is how many beats a node must miss before it is quiet.
const beatsPerSilence = 3

// trusted returns the state, unless it is being rebuilt or the caller shows that it must be.
func (t *term) trusted(ctx context.Context, id wire.Identity, shards ...quorum.Ref) (*state, error) {
	if err := t.contest(ctx, id); err != nil {
		return nil, err
	}
	if err := t.recallVersion(ctx, id); err != nil {
		return nil, err
	}
	if err := t.recallRetention(ctx, id); err != nil {
		return nil, err
	}
	s := t.state.Load()
	if s.Rebuilding {
		return nil, wire.ErrBehind
	}
	if !s.behind(id, shards...) {
		return s, nil
	}
	// A deposed controller is behind too, but it cannot commit this.
	_, err := t.transact(ctx, func(d *draft) error {
		if d.behind(id, shards...) && !d.Rebuilding {
			t.Log.Error("a node has seen more than control remembers; rebuilding from the nodes", "node", id.Node, "seen", id.Seen, "epoch", d.Epoch)
			d.Rebuilding = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, wire.ErrBehind
}

// amend is transact for decisions that must not be made on a state that is being rebuilt.
func (t *term) amend(ctx context.Context, decide func(*draft) error) (*state, error) {
	return t.transact(ctx, func(d *draft) error {
		if d.Rebuilding {
			return wire.ErrBehind
		}
		return decide(d)
	})
}

// update returns news as of s: the given records, and the nodes that changed after since.
func (t *term) update(s *state, records []*quorum.Record, since quorum.Epoch) *wire.Update {
	u := &wire.Update{Epoch: s.Epoch, Cluster: s.Cluster, Version: s.Version, Records: records, Nodes: s.nodesSince(since)}
	u.Open, u.Shelves = s.Open, wire.Shelves(s.shelvesSince(since))
	t.mu.Lock()
	defer t.mu.Unlock()
	u.Time, u.Braked, u.BulkBytesPerSecond, u.Heavy = t.timeNews(s), t.braked, t.bulkShare, t.heavy
	u.Heavy.ShelfBytes, u.Heavy.MovingShelfBytes, u.Reshaping = t.shelfBytes, t.halveAbove, t.reshaping
	u.Copying = t.copying
	return u
}

// updateFor is update for a start that has been admitted, and may have to be told of a rebuild.
func (t *term) updateFor(id wire.Identity, s *state, records []*quorum.Record) *wire.Update {
	u := t.update(s, records, id.Seen)
	u.Seal, u.Tenants = s.newSeal(id.Node), s.policiesFor(id)
	u.Tenure, u.Orders = s.tenureFor(), s.ordersAfter(id.Ordered)
	return u
}

// newSeal returns what a rebuild has given a node, unless it has started since.
func (s *state) newSeal(id quorum.NodeID) *quorum.Seal {
	if entry := s.nodes[id]; entry.rebuilt() {
		return &quorum.Seal{Generation: s.Generation, Start: entry.Start}
	}
	return nil
}

// screen turns away a start that is another cluster's, or whose id is in use. It returns the state that it went by.
func (t *term) screen(ctx context.Context, reg *wire.Registration) (*state, error) {
	if err := t.state.Load().checkCluster(reg); err != nil {
		return nil, err
	}
	s, err := t.trusted(ctx, reg.Identity(), reg.Shards...)
	if err != nil {
		return nil, err
	}
	return s, t.seekHolder(ctx, s, reg)
}

func (t *term) register(ctx context.Context, reg *wire.Registration) (*wire.Registered, error) {
	id, arrived := reg.Node.ID, t.Runtime.Uptime()
	sought, err := t.screen(ctx, reg)
	if err != nil {
		return nil, err
	}
	var entry *nodeEntry
	borneOut := t.isBorneOut(sought)
	s, err := t.amend(ctx, func(d *draft) error {
		if err := cmp.Or(d.checkCluster(reg), t.checkQuiet(d, sought, reg)); err != nil {
			return err
		}
		now, p := t.Runtime.Uptime(), t.presence(id)
		p.clocks = reading{wall: reg.Clock, at: arrived}
		if t.clock.Now(now) == 0 {
			t.vote(&d.state) // so that a node can take writes as soon as it has started
			d.latest = t.latest(&d.state)
		}
		d.witness(id, p.commits)
		d.heedLodged(reg)
		t.compare(&d.state, id, false)
		before := d.nodes[id]
		if err := d.register(reg, p.live(now)); err != nil {
			return err
		}
		if entry = d.nodes[id]; before == nil || before.Start != entry.Start {
			entry.New = entry.Start == 1 && (borneOut || len(sought.table) == 0 && sought.Generation == d.Generation)
			p.comebacks.note(now, p.heard, t.Policy.StandInAfter, before == nil || before.Stop != nil)
			p.hear(now)
			p.beat, p.waiting = nil, false
			if entry.Wiped {
				p.shelves = nil
			}
			p.news.Notify() // ends a beat of the start before
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if entry.Wiped {
		t.replan.Notify() // a plan sees only what has been committed
	}
	if old := sought.nodes[id]; old != nil && old.Node.Addr != entry.Node.Addr {
		t.announceAddress(s, entry.Node.Epoch)
	}
	t.Log.Info("node registered", "node", id, "start", entry.Start, "sealed_shards", len(entry.Proofs))
	held := t.Runtime.Uptime() - arrived
	update := t.update(s, s.table, 0)
	update.Time.Held, update.Suspension = held, s.suspension(id)
	update.Tenants = s.tenants.After(0)
	update.Tenure, update.Orders = s.tenureFor(), s.ordersAfter(0)
	return &wire.Registered{
		Seal:      quorum.Seal{Generation: s.Generation, Start: entry.Start, Proofs: entry.Proofs},
		UseSeal:   entry.UseSeal,
		Commits:   entry.Commits,
		Lapsed:    entry.Lapsed,
		Unchecked: entry.Unchecked,
		New:       entry.Start == 1 && (entry.New && len(s.table) > 0 || t.isBorneOut(s)),
		Update:    *update,
	}, nil
}

// announceAddress ends every waiting beat. No record need change when a node moves, yet any node may have to call it.
func (t *term) announceAddress(s *state, epoch quorum.Epoch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readdressed = max(t.readdressed, epoch)
	for _, id := range s.ids {
		t.presence(id).news.Notify()
	}
}

func (t *term) beat(ctx context.Context, hb *wire.Heartbeat) (*wire.Update, error) {
	id, arrived := hb.Identity, t.Runtime.Uptime()
	id.Seen = max(id.Seen, hb.NewestShelf, hb.TenantsVersion)
	shards := make([]quorum.Ref, len(hb.Shards))
	for i, report := range hb.Shards {
		shards[i] = report.Shard
		id.Seen = max(id.Seen, report.Shard.Epoch) // it may have come from a peer
	}
	s, err := t.trusted(ctx, id, shards...)
	if err == nil {
		err = s.admit(hb.Identity)
	}
	if err != nil {
		return nil, err
	}
	p := t.arrive(s, hb)
	defer t.depart(ctx, p, hb)
	deadline := t.Runtime.Uptime() + min(hb.Wait, t.Policy.StandInAfter/beatsPerSilence)
	for {
		next := p.news.Next()
		s = t.state.Load()
		t.mu.Lock()
		ended, retold := t.ended, t.timeNews(s).Gist() != hb.Time.Told
		readdressed, spared := hb.Seen < t.readdressed, t.spared[hb.Node]
		t.mu.Unlock()
		if ended || ctx.Err() != nil {
			return nil, wire.ErrNoLeader
		}
		if s.Rebuilding {
			return nil, wire.ErrBehind
		}
		if err := s.admit(hb.Identity); err != nil {
			return nil, err
		}
		records, left := s.newsFor(hb), deadline-t.Runtime.Uptime()
		retold = retold || hb.TenantsVersion < s.TenantsVersion || hb.Tenure.Rank < s.tenureFor().Rank || s.ordersAfter(hb.Ordered) != nil
		suspension := s.suspension(hb.Node)
		retold = retold || hb.ClusterVersion < s.Version || (hb.Suspended && !suspension.Holds())
		if len(records) > 0 || s.hasShelfNews(hb.Node, hb.Seen) || retold || readdressed || left <= 0 {
			held := t.Runtime.Uptime() - arrived
			u := t.updateFor(hb.Identity, s, records)
			u.Time.Held = held
			u.ShelvesHeard, u.Spared, u.Controls = t.shelvesHeard(hb.Identity), spared, t.Peers
			u.GivenUp, u.Suspension = s.nodes[hb.Node].GivenUp, suspension
			if u.Verdicts, u.VerdictsDigest = t.verdictsFor(hb); rpc.Caller(ctx) == wire.Name {
				u.Active = t.Addr
			}
			return u, nil
		}
		t.Runtime.Wait(ctx, next, left)
	}
}

// arrive notes a beat, and asks for a plan if it may allow a step that the last did not.
func (t *term) arrive(s *state, hb *wire.Heartbeat) *presence {
	slices.SortFunc(hb.Shards, func(a, b wire.ShardReport) int { return a.Shard.Keys.First.Compare(b.Shard.Keys.First) })
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.presence(hb.Node)
	t.noteCommits(hb.Node, hb.Commits)
	if s.nodes[hb.Node].Stop != nil || (p.beat != nil && p.beat.Start == hb.Start && p.beat.Serial > hb.Serial) {
		return p // sent before the node's farewell, or before its last beat
	}
	if p.beat == nil || !slices.EqualFunc(p.beat.Shards, hb.Shards, func(a, b wire.ShardReport) bool { return a.Shard == b.Shard && a.Proven == b.Proven }) ||
		!p.live(t.Runtime.Uptime()) {
		t.replan.Notify()
	}
	if now := t.Runtime.Uptime(); p.beat != nil && now-p.heard >= t.Policy.StandInAfter {
		p.comebacks.note(now, p.heard, t.Policy.StandInAfter, false)
	}
	p.hear(t.Runtime.Uptime())
	p.clocks = reading{wall: hb.Clock, carried: hb.Time.Carried, unsure: hb.Time.Unsure, at: t.Runtime.Uptime()}
	p.beat, p.waiting = hb, true
	t.hearShelves(p, hb)
	t.compare(s, hb.Node, s.binds(hb))
	return p
}

// depart ends a beat. A caller that hung up may have died, and is not live until it beats again.
func (t *term) depart(ctx context.Context, p *presence, hb *wire.Heartbeat) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.beat == hb {
		p.waiting, p.liveUntil = false, t.Runtime.Uptime()+beatGrace
		if ctx.Err() != nil {
			p.liveUntil = t.Runtime.Uptime() + hangUpGrace
		}
	}
}

// newsFor returns the records that concern a node and are newer than those it reports.
func (s *state) newsFor(hb *wire.Heartbeat) []*quorum.Record {
	if hb.Seen < s.Founded {
		return s.table
	}
	var news []*quorum.Record
	for _, r := range s.involving[hb.Node] {
		if !slices.ContainsFunc(hb.Shards, func(o wire.ShardReport) bool { return o.Shard.Epoch >= r.Epoch && o.Shard.Keys.Overlaps(r.Keys) }) {
			news = append(news, r)
		}
	}
	for _, report := range hb.Shards {
		for _, r := range s.table.Overlapping(report.Shard.Keys) {
			if r.Epoch > report.Shard.Epoch && !r.Involves(hb.Node) {
				news = append(news, r)
			}
		}
	}
	return news
}

func (t *term) lookup(ctx context.Context, req *wire.LookupRequest) (*wire.Update, error) {
	s, err := t.trusted(ctx, req.Identity)
	if err != nil {
		return nil, err
	}
	var records []*quorum.Record
	for _, r := range s.table.Overlapping(req.Keys) {
		if r.Epoch > req.Since {
			records = append(records, r)
		}
	}
	u := t.update(s, records, req.Since)
	if req.TakesRoutes {
		u.Records, u.Routes = nil, records
	}
	u.Tenants, u.Tenure = s.policiesFor(req.Identity), s.tenureFor()
	if err := s.admit(req.Identity); err == nil {
		u.Seal = s.newSeal(req.Node) // or the records might fence the very start that they seat
	} else if !req.Formed && errors.Is(err, wire.ErrSuperseded) {
		return nil, err // with records it would take its seats
	}
	return u, nil
}

func (t *term) propose(ctx context.Context, p *wire.Proposal) (*wire.Update, error) {
	if _, err := t.trusted(ctx, p.Identity); err != nil {
		return nil, err
	}
	s, err := t.amend(ctx, func(d *draft) error {
		if err := d.admit(p.Identity); err != nil {
			return err
		}
		for _, c := range p.Changes {
			// Queries learn of a tenant's new policy from two members, so nobody is seated without it. The reply brings it.
			if c.Kind != wire.FinishMove || p.TenantsVersion >= d.TenantsVersion {
				d.change(p.Node, c)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var records []*quorum.Record
	for _, c := range p.Changes {
		records = append(records, s.table.Overlapping(c.Shard.Keys)...)
	}
	return t.updateFor(p.Identity, s, records), nil
}

func (t *term) leave(ctx context.Context, f *wire.Farewell) (*wire.Empty, error) {
	if _, err := t.trusted(ctx, f.Identity); err != nil {
		return nil, err
	}
	_, err := t.amend(ctx, func(d *draft) error {
		if err := d.leave(f); err != nil {
			return err
		}
		p := t.presence(f.Node)
		p.hear(t.Runtime.Uptime())
		p.waiting, p.liveUntil, p.beat = false, 0, nil
		return nil
	})
	return &wire.Empty{}, err
}

func (t *term) testify(_ context.Context, testimony *wire.Testimony) (*wire.Empty, error) {
	if slices.Contains(testimony.Records, nil) {
		return nil, fmt.Errorf("the testimony of %s has an empty record", testimony.Node)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.state.Load(); s.Rebuilding && s.recognizes(testimony.Identity, testimony.Disk) {
		if t.testimonies == nil {
			t.testimonies, t.firstTestimony, t.inbox = testimonies{}, t.Runtime.Uptime(), newInbox()
		}
		if err := t.testimonies.completePolicies(testimony); err != nil {
			return nil, err
		}
		first := t.testimonies[testimony.Node] == nil
		if !t.inbox.file(t.testimonies, testimony, t.Runtime.Uptime()) {
			return &wire.Empty{}, nil
		}
		if first {
			t.replan.Notify()
		}
		t.presence(testimony.Node).hear(t.Runtime.Uptime())
	}
	return &wire.Empty{}, nil
}
