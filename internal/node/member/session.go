package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/vitals"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// farewellTimeout is how long a stopping node tries to tell control.
const farewellTimeout = 2 * time.Second

// SessionConfig is what a Session needs from its node.
type SessionConfig struct {
	View  *View
	Store *store.Store
	// Places is the disk, the bucket and the seal that Store is in.
	Places *owner.Places
	Log    *slog.Logger
	Self   quorum.Node
	// Home is that of control.Registration.
	Home uint64
	// Controls are the addresses of the control processes.
	Controls []string
	// Vitals has the evidence of health for a heartbeat, and takes the verdicts.
	Vitals *vitals.Monitor
	// Budget knows the capacity of the disk, which the session keeps for the next start.
	Budget *pace.Budget
	// RemoteBucket says that Store's parts are not on its disk.
	RemoteBucket bool
	// Reports describes the node's shards and shelves for a heartbeat.
	Reports func(placement.Heavy) ([]wire.ShardReport, *wire.ShelfReport, wire.Copying)
}

// Session is one start's dealings with control: it registers, beats, proposes
// what the node has earned, and says farewell. The node works on without it
// while control is away.
type Session struct {
	SessionConfig
	// Routes is what the node's queries go by.
	Routes *Routes

	rt sched.Runtime
	// nonce tells this start from every other.
	nonce uint64
	// disk is the id of the data disk.
	disk     uint64
	controls atomic.Pointer[controlAddrs]
	// tenure is that of the control which the node follows.
	tenure atomic.Pointer[wire.Tenure]
	// rumoured is the latest that a peer has named.
	rumoured atomic.Pointer[wire.Tenure]
	// recalled says that this start was given only addresses that the disk knows.
	recalled bool
	// preferred is the index of the control process that last answered when another did not.
	preferred atomic.Int64
	// active is the address of the controller to which a heartbeat was last forwarded, and forwarded is set then.
	active    atomic.Pointer[string]
	forwarded sched.Signal
	// seen is the epoch up to which control has sent every record that involves this node.
	seen atomic.Uint64
	// toldBy is the ID of the tenure that last said so.
	toldBy atomic.Uint64
	// beats counts heartbeats, and answers those that control has answered.
	beats, answers atomic.Uint64
	// countStored is the last count of commits that control has stored.
	countStored atomic.Uint64
	// countedAt is the uptime at which it last took one, and expected to store it.
	countedAt atomic.Int64
	// lodged has the counts of other nodes.
	lodged *lodgedCounts
	// These are what the last heartbeat was told. Only heartbeats use them.
	heavy                       placement.Heavy
	verdicts                    []health.Verdict
	shelvesHeard, verdictsHeard uint64
	// capacity is the last that was to be stored, at the uptime capacityAt. Only heartbeats use them.
	capacity   pace.Capacity
	capacityAt time.Duration
	// emptiedBucket says that this start found its bucket without a label. Only Join uses it.
	emptiedBucket bool
	// unformed is the generation with which it registered, if control had no records then.
	unformed atomic.Uint64
	// misled says that the start has ended because that control is not the one with the cluster.
	misled atomic.Bool
	// noticed is the notice of a purge line that the node has last stored.
	noticed atomic.Pointer[calendar.Notice]
	// ordersStored is the version of the orders that it has.
	ordersStored atomic.Uint64
	// versionStored is the cluster version that its index records.
	versionStored atomic.Uint32
	// eraStored is the era of the tenure on its disk, once the view has that too.
	eraStored atomic.Uint64
	// remembered is what the disk held of control's state at the start.
	remembered        wire.Testimony
	rememberedTenants tenant.Policies
	// routed is the epoch up to which the records of all shards have been read.
	routed atomic.Uint64
}

// NewSession returns a session that has not registered.
func NewSession(cfg SessionConfig) *Session {
	s := &Session{SessionConfig: cfg, rt: cfg.View.rt, nonce: cfg.View.rt.Uint64(), disk: cfg.Store.Boot().Disk, forwarded: sched.NewSignal()}
	if s.disk == 0 {
		s.disk = s.rt.Uint64() | 1
	}
	s.controls.Store(&controlAddrs{Given: cfg.Controls})
	s.tenure.Store(&wire.Tenure{})
	s.rumoured.Store(&wire.Tenure{})
	s.Routes = newRoutes(cfg.View, cfg.Self.Addr)
	wire.Hello.Handle(cfg.View.endpoint, s.serveHello)
	wire.Inquire.Handle(cfg.View.endpoint, s.serveInquire)
	tellTenure.Handle(cfg.View.endpoint, s.serveTenure)
	s.lodged = serveLodgedCounts(cfg.View.endpoint, cfg.Store.Lodged())
	return s
}

// Join registers this start, waiting for control as long as it takes (rule 2).
// Only then does the store change its disk or its seal (rule 9).
func (s *Session) Join(ctx context.Context) error {
	boot := s.Store.Boot()
	s.View.endpoint.RaiseVersion(boot.ClusterVersion)
	s.recall(boot.Meta)
	s.remembered.Shelves = s.recallShelves(boot.Shelves)
	s.recallTenants(boot.TenantPolicies)
	req := &wire.Registration{
		Node: s.Self, Seen: s.remembered.Seen, Formed: s.remembered.Formed, Forgetful: s.remembered.Forgetful,
		Disk: boot.Disk, NewDisk: s.disk, Commits: boot.Commits, Damaged: boot.Damaged, Digest: boot.Digest, Seal: boot.Seal,
		Adrift: boot.Adrift, Home: s.Home,
		Shards: s.remembered.Shards(), TenantsVersion: s.remembered.TenantsVersion, TenantsAncestry: s.remembered.TenantsAncestry,
		Tenure: *s.tenure.Load(), Ordered: s.remembered.Ordered, OrderedBy: s.remembered.OrderedBy, Kept: s.remembered.Calendar.Kept(),
		EraFrom: wire.EraFrom(*s.tenure.Load(), s.remembered.Records),
		Build:   s.View.endpoint.Build, ClusterVersion: s.View.ClusterVersion(),
		Blank: !s.remembered.Formed && !boot.Damaged && len(s.Store.Known(extent.All, extent.MinDay, extent.MaxDay)) == 0,
	}
	if err := s.declare(ctx, req); err != nil {
		return err
	}
	defer s.borrowRoutes(ctx)()
	if err := s.Store.SecureBoot(); err != nil {
		s.Log.Warn("could not sync what the last start wrote", "error", err)
		req.Unsynced = true
	}
	// Registering voids the last start's seal, so one that is told to stop meanwhile goes on until it can leave its own.
	stopping := ctx
	ctx, cancel := s.outlast(stopping, farewellTimeout)
	defer cancel()
	var registered *wire.Registered
	witnesses, began := quorum.Witnesses(s.Self, s.remembered.Nodes), s.rt.Uptime()
	unheard := witnesses
	req.Relieved = slices.DeleteFunc(slices.Clone(s.remembered.Nodes), func(n quorum.Node) bool { return n.Relieved == 0 || n.Forgotten })
	err := s.persevere(stopping, "register", func() (err error) {
		if (boot.Seal == nil || boot.Adrift) && !req.Insists {
			unheard = s.collectLodged(stopping, unheard, len(witnesses), &req.Lodged, began)
		}
		req.Unheard, req.Heard = nil, nil
		for _, n := range witnesses {
			if slices.Contains(unheard, n) {
				req.Unheard = append(req.Unheard, n.ID)
			} else {
				req.Heard = append(req.Heard, n.ID)
			}
		}
		req.Nonce, req.Clock = s.nonce, s.rt.Now().UnixMilli()
		registered, err = ask(ctx, s, wire.Register, req, callTimeout)
		if errors.Is(err, wire.ErrOvertaken) {
			s.nonce, req.Insists = s.rt.Uint64(), true
		}
		if err == nil && len(registered.Update.Records) == 0 && s.findFormed(ctx) {
			return errFormedElsewhere
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("register with control: %w", s.explain(err))
	}
	s.View.endpoint.SetCluster(registered.Update.Cluster)
	s.View.endpoint.RaiseVersion(registered.Update.Version)
	if registered.Update.Cluster == 0 && req.SealCluster != 0 { // before its label is replaced
		if err := s.persevere(ctx, "set the seal aside", func() error { return s.Store.SetSealAside(req.SealCluster) }); err != nil {
			return err
		}
	}
	if err := s.persevere(ctx, "label the disk and the bucket", func() error { return s.takeOwnership(ctx) }); err != nil {
		return err
	}
	start := store.Start{Disk: req.NewDisk, Commits: registered.Commits, UseSeal: registered.UseSeal, Seal: registered.Seal}
	start.BehindSeal = s.Store.BehindSeal(s.ownKeys(registered.Update))
	start.Formed, start.Cluster = len(registered.Update.Records) > 0, registered.Update.Cluster
	for _, n := range registered.Update.Nodes {
		if n.ID == s.Self.ID {
			start.Seal.Reuses = n.Reuses
		}
	}
	if s.noteLoss(boot, registered) {
		// After Begin the disk no longer looks empty or old, so the same step has to store this.
		if start.Meta, err = cbor.Marshal(s.memo(s.remembered)); err != nil {
			return err
		}
	}
	if err := s.persevere(ctx, "write to the disk", func() error { return s.Store.Begin(ctx, start) }); err != nil {
		return err
	}
	if news := registered.Update.Tenants; news != nil {
		if err := s.loseErased(ctx, news.Policies); err != nil {
			return err
		}
	}
	s.noteTold(&registered.Update)
	s.View.begin(registered)
	s.Log.Info("registered", "start", registered.Seal.Start, "shards", len(s.View.Mine()), "sealed", len(registered.Seal.Proofs))
	if (boot.Seal == nil || boot.Adrift) && len(unheard) > 0 && len(registered.Update.Suspension.Unwitnessed) > 0 {
		s.Log.Warn("this start has no seal, and its witnesses are away; shards in which another member is unproven refuse queries until they are back or forgotten", "witnesses", req.Unheard)
	}
	if len(registered.Update.Records) == 0 {
		s.Log.Warn(wire.Unformed)
	}
	return nil
}

// outlast returns a context that ends a while after ctx.
func (s *Session) outlast(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	watching, endWatch := context.WithCancel(ctx)
	s.rt.Go(func() {
		s.rt.Wait(watching, nil, sched.Forever)
		sched.Sleep(lasting, s.rt, by)
		cancel()
	})
	return lasting, func() { cancel(); endWatch() }
}

// Run keeps the view current until ctx ends, or fails once this start must stop, usually with control.ErrSuperseded.
func (s *Session) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	tasks := sched.NewGroup(s.rt)
	for _, task := range []func(context.Context){
		s.beat, s.count, s.route, s.propose, s.remember, s.rememberShelves, s.updateSeal, s.meet, s.overhear, s.watchBucket,
		s.rememberTenants, s.announce, s.lookAround, s.lodge, s.rememberLodged, s.goDirect, s.seekRival,
	} {
		tasks.Go(func() { task(ctx) })
	}
	err := s.View.changed.Until(ctx, s.rt, func() bool { return !s.View.Active() })
	cancel()
	tasks.Wait()
	switch {
	case err != nil:
		return nil
	case s.misled.Load():
		return fmt.Errorf("%w; start the node again", errFormedElsewhere)
	case s.View.tenancy.spared.Load():
		return fmt.Errorf("%w; start the node again", errSpared)
	}
	return wire.ErrSuperseded
}

// Leave ends commits, closes the store, and tells control what the disk has (rule 9).
// Run must have returned.
func (s *Session) Leave(ctx context.Context) error {
	registered := s.View.Active()
	s.View.end()
	digest, err := s.Store.Close(ctx)
	if err != nil || !registered {
		return err
	}
	leaving, cancel := s.rt.WithTimeout(ctx, farewellTimeout)
	defer cancel()
	farewell := &wire.Farewell{Identity: s.identity(), Commits: s.Store.Commits(), Digest: digest}
	if _, err := ask(leaving, s, wire.Leave, farewell, farewellTimeout/2); err != nil {
		s.Log.Warn("could not tell control of the clean stop", "error", err)
		s.lodgeOnce(ctx)
	}
	return nil
}

// noteTold notes the answer to a registration or a heartbeat.
func (s *Session) noteTold(u *wire.Update) {
	s.seen.Store(uint64(u.Epoch))
	s.toldBy.Store(u.Tenure.ID)
}

func (s *Session) identity() wire.Identity {
	seal, orders, policies := s.View.sealed(), s.View.Orders(), s.View.ToldTenants()
	seen := quorum.Epoch(s.seen.Load()) // before the tenure, which is followed before its epochs are seen
	tenure := *s.tenure.Load()
	return wire.Identity{
		Node: s.Self.ID, Start: seal.Start, Generation: seal.Generation, Seen: seen, Told: seen, ToldBy: s.toldBy.Load(), Tenure: tenure,
		Nonce: s.nonce, Addr: s.Self.Addr, Formed: len(s.View.Table()) > 0, Forgetful: s.View.forgetful(),
		Cluster: s.View.endpoint.Cluster(), Ordered: orders.Version, OrderedBy: orders.Writer(),
		TenantsVersion: policies.Version, TenantsAncestry: policies.Ancestry,
		Kept: s.View.Clock.Calendar().Kept(), EraFrom: wire.EraFrom(tenure, s.View.Mine()),
		Build: s.View.endpoint.Build, ClusterVersion: s.View.ClusterVersion(),
	}
}

// Failed calls are repeated at pauses that double from firstRetry to lastRetry.
const (
	callTimeout = 3 * time.Second
	firstRetry  = 10 * time.Millisecond
	lastRetry   = 700 * time.Millisecond
	// complainEvery is how many failures in a row are logged as one.
	complainEvery = 64
)

// persevere repeats try until it succeeds, fails for good, or ctx ends. A change in the view cuts a pause short.
func (s *Session) persevere(ctx context.Context, what string, try func() error) error {
	var pause sched.Backoff
	for failures := 1; ; failures++ {
		changed := s.View.Changed()
		err := try()
		if err == nil || s.hopeless(err) {
			return err
		}
		if s.rt.Wait(ctx, changed, sched.Jitter(s.rt, pause.Next(firstRetry, lastRetry))); ctx.Err() != nil {
			return err
		}
		if failures%complainEvery == 8 {
			s.Log.Warn("still trying to "+what, "error", err)
		}
	}
}

// hopeless reports whether a failure would only repeat. To a node that is at work, another
// cluster's control is as good as none: it goes on, and waits for its own.
func (s *Session) hopeless(err error) bool {
	if errors.Is(err, rpc.ErrOtherCluster) {
		return !s.View.Active()
	}
	return errors.Is(err, wire.ErrSuperseded) || errors.Is(err, wire.ErrRefused) || errors.Is(err, owner.ErrStranger)
}

// ask makes one call to control, trying each process once. If all fail, it returns the active one's error, if that answered.
func ask[Req, Reply any](ctx context.Context, s *Session, m rpc.Method[Req, Reply], req *Req, timeout time.Duration) (*Reply, error) {
	return askFrom(ctx, s, int(s.preferred.Load()), m, req, timeout)
}

// askFrom is ask, beginning with the process at index first.
func askFrom[Req, Reply any](ctx context.Context, s *Session, first int, m rpc.Method[Req, Reply], req *Req, timeout time.Duration) (reply *Reply, err error) {
	addrs, was := s.controlsToTry(), s.preferred.Load()
	var failure error
	for i := range addrs {
		at := (first + i) % len(addrs)
		callCtx, cancel := s.rt.WithTimeout(ctx, timeout)
		asked := s.rt.Uptime()
		reply, err = m.Call(callCtx, s.View.endpoint, addrs[at], req)
		if errors.Is(err, wire.ErrBehind) {
			s.testifyAt(callCtx, addrs[at])
		}
		cancel()
		if update := updateIn(reply); err == nil && update != nil {
			update.Time.Asked = asked
			if err = s.View.checkVersion(update); err == nil {
				err = s.follow(update.Tenure)
			} else if s.View.Active() { // control had no cluster when the node registered
				s.Log.Error("stopping", "error", err)
				s.View.end()
			}
		}
		failure = wire.MoreTelling(failure, err)
		if errors.Is(err, wire.ErrSuperseded) {
			s.View.end()
			break
		}
		if err == nil && int64(at) != was { // or a long heartbeat would undo what a later call has found
			s.preferred.Store(int64(at))
		}
		if err == nil || errors.Is(err, wire.ErrRefused) || ctx.Err() != nil {
			break
		}
	}
	if err != nil {
		return nil, failure
	}
	return reply, nil
}

// updateIn returns the news in one of control's replies, or nil.
func updateIn(reply any) *wire.Update {
	if registered, ok := reply.(*wire.Registered); ok && registered != nil {
		return &registered.Update
	}
	update, _ := reply.(*wire.Update)
	return update
}

// CallControl makes one call to whichever control process answers.
func CallControl[Req, Reply any](ctx context.Context, s *Session, m rpc.Method[Req, Reply], req *Req) (*Reply, error) {
	return ask(ctx, s, m, req, callTimeout)
}
