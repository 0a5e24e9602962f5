package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

const (
	// A fault lasts between these, so that some end before a stand-in is seated and most after.
	shortestFault, longestFault = 200 * time.Millisecond, 7 * time.Second
	standInAfter                = 2 * time.Second
	// maxFaults is the most in one episode. Each starts within stagger of the episode.
	maxFaults = 3
	stagger   = 4 * time.Second
	// calm is the time between a convergence and the next episode.
	calm = time.Second
)

// Local describes a cluster to start on this machine and hurt.
type Local struct {
	// Cluster's own flags come after those that make parts small and stand-ins quick.
	Cluster harness.Config
	Tenants int
	Timeout time.Duration
	// Volumes adds the faults that need root.
	Volumes bool
	// Commands adds the clients that delete series and set limits.
	Commands bool
	// Heals keeps rows in the log, shortens control's waits, and adds faults that outlast them.
	Heals bool
	// Ships has nodes ship their logs for a few rows already, so that a light load exercises that.
	Ships bool
	// Lossy adds links that lose packets.
	Lossy bool
}

// trial is a session with a cluster of its own.
type trial struct {
	*session
	local   Local
	cluster *harness.Cluster
	network *proxy.Network
	dir     string
	random  *rand.Rand
	faults  []fault
	// deck has the faults that are yet to lead an episode. Each leads one before any leads a second.
	deck []fault
	// featured are those that the run has asked for. They lead every other episode, from a deck of their own.
	featured, featuredDeck []fault
	episodes               int
	// doomed are the tokens of the tenant that is deleted.
	doomed Tokens
	// spared, if set, is no episode's victim.
	spared *harness.Node
}

// Inflict starts a cluster, and records it under load through seeded episodes of faults.
// Each must end in convergence. It then proves that each zone alone has every row.
// What the cluster got wrong is in the record, not in the error.
func Inflict(ctx context.Context, local Local, load Load) error {
	if local.Heals {
		local.Cluster.NodeFlags = slices.Concat(healNodeFlags, local.Cluster.NodeFlags)
		local.Cluster.ControlFlags = slices.Concat(healControlFlags, local.Cluster.ControlFlags)
	}
	if local.Ships {
		local.Cluster.NodeFlags = slices.Concat(shipNodeFlags, local.Cluster.NodeFlags)
	}
	load.rests = true
	return withTrial(ctx, local, load, func(t *trial) error {
		t.feature(local.Heals, healFaults)
		t.feature(local.Lossy, lossFaults)
		t.feature(local.Volumes, powerFaults)
		t.feature(t.cluster.Nodes[0].Machine() != "", machineFaults)
		// A failure here is the cluster's: a process that is gone, or a call that never succeeds.
		_ = t.record.step("get through the faults", Converges, func() error { return t.run(ctx) })
		_ = t.record.step("read the logs", StaysUp, t.inspectLogs)
		return ctx.Err()
	})
}

func (t *trial) feature(wanted bool, some []fault) {
	if wanted {
		t.featured = append(t.featured, some...)
	}
}

// withTrial calls run with a new cluster that has converged.
func withTrial(ctx context.Context, local Local, load Load, run func(*trial) error) (err error) {
	t := &trial{local: local, network: &proxy.Network{}, dir: local.Cluster.Dir, random: rand.New(rand.NewPCG(load.Seed, 2))}
	defer t.network.Close()
	if t.faults = faults; local.Volumes {
		t.faults = slices.Concat(faults, volumeFaults)
	}
	if t.cluster, err = t.launch(ctx, local.Cluster); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.cluster.Close()) }()
	if _, err = t.cluster.Converge(ctx, t.cluster.Nodes[0]); err != nil {
		return err
	}
	target, err := t.target(ctx, local)
	if err != nil {
		return err
	}
	return record(target, load, true, func(s *session) error {
		t.session = s
		return run(t)
	})
}

func (t *trial) launch(ctx context.Context, cfg harness.Config) (*harness.Cluster, error) {
	pick := func(flag string, values ...string) string { return flag + "=" + values[t.random.IntN(len(values))] }
	cfg.NodeFlags = slices.Concat([]string{
		"--cores=4", "--compact-interval=1s",
		pick("--flush-interval", "1s", "3s"),
		pick("--keep-log", "1ms", "5s", "15m"),
		pick("--max-part-bytes", "32KiB", "256KiB"),
		pick("--block-bytes", "2KiB", "16KiB"),
		pick("--catalog-claims", "8", "4096"),
		pick("--repair-cycle-bytes", "64KiB", "1GiB"),
	}, cfg.NodeFlags)
	cfg.ControlFlags = slices.Concat([]string{"--stand-in-after=" + standInAfter.String()}, cfg.ControlFlags)
	if cfg.OtherBuild { // it has run before its commands can be edited
		return harness.Start(ctx, cfg)
	}
	var proxyErr error
	edit := cfg.Edit
	cfg.Edit = func(plan *launch.Cluster) {
		if edit != nil {
			edit(plan)
		}
		proxyErr = errors.Join(t.network.Interpose(plan), plan.Save())
	}
	c, err := harness.Start(ctx, cfg)
	if err == nil && proxyErr != nil {
		return nil, errors.Join(proxyErr, c.Close())
	}
	return c, err
}

func (t *trial) target(ctx context.Context, local Local) (Target, error) {
	target := Target{URLs: harness.URLs(t.cluster.Nodes...), Tenants: Tenants(local.Tenants), Timeout: local.Timeout}
	authority := t.cluster.Authority()
	if authority == "" {
		return target, nil
	}
	target.Tenants[doomedTenant] = Tokens{}
	for tenant := range target.Tenants {
		tokens, err := authority.AddTokens([]creds.Grant{{Access: creds.Read, Tenant: tenant}, {Access: creds.Write, Tenant: tenant}})
		if err != nil {
			return target, err
		}
		target.Tenants[tenant] = Tokens{Read: tokens[0], Write: tokens[1]}
	}
	t.doomed = target.Tenants[doomedTenant]
	delete(target.Tenants, doomedTenant) // it has no share of the load
	sleep(ctx, creds.ReloadEvery)
	return target, target.Trust(filepath.Join(authority.NodeDir(), creds.CAFile), authority.AdminTokenFile())
}

// grant returns a token for each of some grants. They are empty without authentication.
func (t *trial) grant(ctx context.Context, grants ...creds.Grant) ([]string, error) {
	authority := t.cluster.Authority()
	if authority == "" {
		return make([]string, len(grants)), nil
	}
	defer sleep(ctx, creds.ReloadEvery)
	return authority.AddTokens(grants)
}

// grantRules returns the tokens of the tenant that has rules, whose Read may change them.
func (t *trial) grantRules(ctx context.Context) (Tokens, error) {
	tokens, err := t.grant(ctx, creds.Grant{Access: creds.Rules, Tenant: ruledTenant}, creds.Grant{Access: creds.Write, Tenant: ruledTenant})
	if err != nil {
		return Tokens{}, err
	}
	return Tokens{Read: tokens[0], Write: tokens[1]}, nil
}

// command starts the clients that delete series and set limits, if the run has them.
func (t *trial) command(ctx context.Context) (stop func(), err error) {
	if !t.local.Commands {
		return func() {}, nil
	}
	tokens, err := t.grant(ctx,
		creds.Grant{Access: creds.Read, Tenant: editedTenant}, creds.Grant{Access: creds.Write, Tenant: editedTenant},
		creds.Grant{Access: creds.Delete, Tenant: editedTenant}, creds.Grant{Access: creds.Write, Tenant: limitedTenant})
	if err != nil {
		return nil, err
	}
	t.editor = &editor{t.session, Tokens{Read: tokens[0], Write: tokens[1]}, tokens[2]}
	stopEditing, stopLimiting := t.editor.start(ctx), t.limit(ctx, Tokens{Write: tokens[3]})
	return func() { stopEditing(); stopLimiting() }, nil
}

func (t *trial) run(ctx context.Context) error {
	ruled, err := t.grantRules(ctx)
	if err != nil {
		return err
	}
	stopCommands, err := t.command(ctx)
	if err != nil {
		return err
	}
	defer stopCommands()
	defer t.countHeals(ctx)()
	end := t.record.now() + t.load.Duration
	stop, stopMeddling := t.start(ctx), t.meddle(ctx, t.doomed)
	defer stop()
	defer stopMeddling()
	stopRuling := t.rule(ctx, ruled)
	defer stopRuling()
	for sleep(ctx, calm); t.record.now() < end; sleep(ctx, calm) {
		if err := t.nextEpisode(ctx); err != nil {
			return err
		}
		if t.load.Rest > 0 && t.episodes%episodesPerRest == 0 && t.record.now() < end {
			end += t.rest(ctx, ruled)
		}
	}
	t.rest(ctx, ruled)
	stopMeddling()
	stopRuling()
	stopCommands()
	t.auditRules(ctx, ruled)
	return t.prove(ctx, stop)
}

func (t *trial) nextEpisode(ctx context.Context) error {
	deck, all := &t.deck, t.faults
	if t.episodes++; len(t.featured) > 0 && t.episodes%2 == 0 {
		deck, all = &t.featuredDeck, t.featured
	}
	return t.episode(ctx, t.accompany(t.draw(deck, all)))
}

// draw takes a deck's first fault, and shuffles all into it if it is empty.
func (t *trial) draw(deck *[]fault, all []fault) fault {
	left := *deck
	if len(left) == 0 {
		left = slices.Clone(all)
		t.random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	}
	*deck = left[1:]
	return left[0]
}

// accompany returns a fault, with up to maxFaults-1 others that may happen together with it.
func (t *trial) accompany(first fault) []fault {
	chosen := []fault{first}
	for size := 1 + t.random.IntN(maxFaults); len(chosen) < size && !first.alone && !first.machine; {
		next := t.faults[t.random.IntN(len(t.faults))]
		if !next.alone && !slices.ContainsFunc(chosen, func(f fault) bool { return f.destroys && next.destroys || f.control && next.control }) {
			chosen = append(chosen, next)
		}
	}
	return chosen
}

func (t *trial) between(least, most time.Duration) time.Duration {
	return least + time.Duration(t.random.Int64N(int64(most-least)))
}

// episode inflicts faults that overlap, each on a node of its own, and waits for the cluster to converge.
func (t *trial) episode(ctx context.Context, chosen []fault) error {
	span := Event{Start: t.record.now(), Fault: &Fault{Episode: true, Tolerated: len(chosen) == 1 && chosen[0].tolerated}}
	defer func() { t.record.add(span) }()
	var blows errgroup.Group
	exposed := t.cluster.Without(t.spared)
	victims := t.random.Perm(len(exposed))
	// A lost disk and seal, beside another node that has no seal, may make a doubt by rule 14, which only an operator can end.
	// Runs with no featured faults take that risk, so that their seeds keep their meaning.
	keepsSeal := len(t.featured) > 0 && slices.ContainsFunc(chosen, func(f fault) bool { return f.unseals })
	for i, f := range chosen {
		b := &blow{t, ctx, f.name, rand.New(rand.NewPCG(t.random.Uint64(), 0)), exposed[victims[i]], t.between(shortestFault, longestFault), keepsSeal}
		title, delay := f.name, t.between(0, stagger)*time.Duration(min(i, 1))
		if f.machine {
			title, span.Fault.Victims = title+" "+b.node.Machine(), harness.URLs(b.machine()...)
		} else if !f.control && !f.alone {
			title, span.Fault.Victims = title+" "+b.node.ID, append(span.Fault.Victims, b.node.URL)
		}
		blows.Go(func() error {
			sleep(ctx, delay)
			t.log("%s, for %v", title, b.length.Round(time.Millisecond))
			return f.inflict(b)
		})
	}
	if err := blows.Wait(); err != nil {
		return err
	}
	t.log("  the faults have ended")
	return t.recover(ctx)
}

// recover waits for convergence, and gives up early if a process has ended by itself.
func (t *trial) recover(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ; ctx.Err() == nil; sleep(ctx, statusEvery) {
			if err := t.allRunning(); err != nil {
				cancel(err)
			}
		}
	}()
	if err := t.converge(ctx); err != nil {
		return errors.Join(errors.New("the cluster did not converge"), context.Cause(ctx))
	}
	// A node with no shards may still be starting.
	return errors.Join(harness.Each(t.cluster.Nodes, func(n *harness.Node) error { return n.AwaitReady(ctx) }), t.allRunning())
}

func (t *trial) allRunning() error {
	for _, p := range t.processes() {
		if p.Pid() == 0 {
			return fmt.Errorf("%s has exited by itself; see %s", p.ID, p.Log)
		}
	}
	return nil
}

// prove tests what converged means. A node misses the last writes, and returns with an
// empty disk. At the first status that says converged, everything is killed and copied, buckets too. From that
// copy each zone in turn, and so one replica of each shard, must supply every row to the others.
func (t *trial) prove(ctx context.Context, stopLoad func()) error {
	copies := map[string]string{} // by the original
	zones := map[string]bool{}
	for _, p := range t.processes() {
		copies[p.Dir] = filepath.Join(t.dir, "converged", p.ID)
		if p.Seal != "" {
			copies[p.Seal], zones[p.Zone] = copies[p.Dir]+"-seal", true
		}
	}
	for zone := range zones {
		if err := t.awaitSpread(ctx, zone); err != nil {
			return err
		}
	}
	last := fault{name: "wipe", tolerated: true, inflict: func(b *blow) error {
		return b.restart(b.node.Kill, func() error {
			sleep(ctx, b.length)
			stopLoad()
			b.length = 0
			return b.node.Wipe(ctx)
		})
	}}
	if err := errors.Join(t.episode(ctx, []fault{last}), killAll(ctx, t.processes())); err != nil {
		return err
	}
	for original, copied := range copies {
		if err := replaceDir(copied, original); err != nil {
			return err
		}
	}
	if err := harness.Each(t.cluster.Nodes, func(n *harness.Node) error { return n.BackUpS3(ctx, copies[n.Dir]+"-bucket") }); err != nil {
		return err
	}
	for zone := range zones {
		if err := t.proveZone(ctx, zone, copies); err != nil {
			return err
		}
	}
	return nil
}

// awaitSpread waits until no shard has two members in a zone, as it may have after a drain.
func (t *trial) awaitSpread(ctx context.Context, zone string) error {
	return harness.Await(ctx, "shards to spread beyond zone "+zone, retryEvery, func(ctx context.Context) error {
		check, err := t.cluster.Nodes[0].Admin.OkToStopZone(ctx, zone)
		if err == nil && !check.OK {
			err = errors.New(strings.Join(check.Reasons, "; "))
		}
		return err
	})
}

func (t *trial) proveZone(ctx context.Context, zone string, copies map[string]string) error {
	t.log("wiping all zones but %s", zone)
	err := killAll(ctx, t.processes())
	for original, copied := range copies {
		err = errors.Join(err, replaceDir(original, copied))
	}
	for _, n := range t.cluster.Nodes {
		if n.Zone != zone {
			err = errors.Join(err, n.Wipe(ctx))
		} else {
			err = errors.Join(err, n.RollBackS3(ctx, copies[n.Dir]+"-bucket"))
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(startAll(t.processes()), t.recover(ctx)); err != nil {
		return err
	}
	t.audit(ctx, "from zone "+zone)
	return nil
}

func (t *trial) processes() []harness.Process {
	all := slices.Clone(t.cluster.Control)
	for _, n := range t.cluster.Nodes {
		all = append(all, n.Process)
	}
	return all
}

// killAll signals every process before it waits for any.
func killAll(ctx context.Context, processes []harness.Process) (err error) {
	for _, p := range processes {
		_ = p.Signal(syscall.SIGKILL) // Kill reports any failure
	}
	for _, p := range processes {
		err = errors.Join(err, p.Kill(ctx))
	}
	return err
}

func startAll(processes []harness.Process) (err error) {
	for _, p := range processes {
		err = errors.Join(err, p.Start())
	}
	return err
}

func (t *trial) inspectLogs() (crashes error) {
	for _, p := range t.processes() {
		crashes = errors.Join(crashes, harness.CheckLog(p.Log))
	}
	return crashes
}
