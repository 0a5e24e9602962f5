package vitals

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// trialName is the file that a trial writes in the store's directory, and then removes.
	trialName  = "disk-trial"
	trialBytes = 512
	// idleTrialEvery is how often a disk with no commits is tried.
	idleTrialEvery = 5 * time.Second
	// A trial writes some five blocks. A disk whose trials take dearTrial while it heals is tried only as often as an idle one.
	dearTrial = 100 * time.Millisecond
	// hardTrialSyncs is how many syncs a trial makes on an evicted node. With no other
	// work, a disk that allows only a few operations a second would pass a single one.
	hardTrialSyncs = 8
	// doubtedTrialSyncs is the most that a trial makes after slow commits. Only some of a disk's syncs may be slow.
	doubtedTrialSyncs = 4
	// hungAfter is how long one write may take before the disk counts as hung.
	hungAfter = 3 * time.Second
	// failureLife is how long one of the store's failures counts, unless it is repeated.
	failureLife = 3 * time.Second
	// unreadyAfter is how long the disk must have been failing for the node not to be ready.
	unreadyAfter = 3 * time.Second
	// verdictDelay is how long a finding takes to show in status: a tick, a heartbeat, control's next round and its answer.
	verdictDelay = 4 * time.Second
)

// diskWatch is what is known of the node's own disk. Quick commits show that it is well. Slow ones
// may only be large, so then, and when there are none, a trial of a fixed size decides.
type diskWatch struct {
	found health.Disk
	// wellAt is the uptime at which no failure was last found.
	wellAt time.Duration
	// judgedBy is the uptime by which control will have weighed the last failure.
	judgedBy time.Duration
	sync     samples
	// steppedAt is when the trial under way last made progress, or when the last one ended, with trialErr.
	trying    bool
	steppedAt time.Duration
	trialErr  error
	// idle says that the last tick found no commit, and no reason for doubt.
	idle bool
}

func (d *diskWatch) hasFailed(now time.Duration) bool {
	return d.found.Failure != "" && now-d.wellAt >= unreadyAfter
}

// checkDisk renews what is known of the disk, and begins a trial if one is needed.
func (m *Monitor) checkDisk() {
	pulse, storeErr := m.cfg.Store.Pulse(), m.cfg.Store.WriteFailure(failureLife, !m.cfg.RemoteBucket)
	now, changeTook := m.rt.Uptime(), m.cfg.Store.Stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	d, evicted := &m.disk, m.ownVerdict().Evicted

	commitTime := pulse.Took / time.Duration(max(pulse.Groups, 1))
	doubted := max(commitTime, pulse.UnderWay) >= detourAbove || d.trialErr != nil || storeErr != nil || evicted
	// One slow trial shows nothing, so an idle disk does not wait for its second.
	unconfirmed := d.sync.last >= detourAbove && d.sync.before < detourAbove
	d.idle = pulse.Groups == 0 && !doubted && !unconfirmed && !d.trying
	onlyFull := d.sync.least() >= dearTrial && d.found.Failure == "" && !evicted && m.cfg.Endpoint.Healing(m.cfg.Endpoint.Self())
	stalled := pulse.UnderWay
	switch {
	case d.trying:
		stalled = max(stalled, now-d.steppedAt)
	case pulse.Groups > 0 && !doubted:
		d.sync.add(commitTime)
		d.steppedAt = now
	case onlyFull && now-d.steppedAt < idleTrialEvery:
	case unconfirmed || doubted || now-d.steppedAt >= idleTrialEvery:
		d.trying, d.steppedAt = true, now
		limping := d.sync.last >= detourAbove
		m.rt.Go(func() { m.tryDisk(doubted || limping, evicted) })
	}

	d.found = health.Disk{Sync: d.sync.least()}
	if stalled >= tick {
		d.found.Sync = stalled
	}
	switch bucketFailure, bucketHung := m.checkBucket(now); {
	case stalled >= hungAfter:
		d.found.Failure, d.found.Hung = fmt.Sprintf("a write to its disk has hung for %v", stalled.Round(time.Second)), true
	case changeTook >= disk.Patience: // it may be large, unlike a trial
		d.found.Failure, d.found.Hung, d.idle = fmt.Sprintf("a write to its index or its bucket has hung for %v", changeTook.Round(time.Second)), true, false
	case storeErr != nil:
		d.found.Failure = fmt.Sprint("it cannot write to its disk: ", storeErr)
	case d.trialErr != nil:
		d.found.Failure = fmt.Sprint("it cannot write to its disk: ", d.trialErr)
	case bucketFailure != "":
		d.found.Failure, d.found.Hung, d.idle = bucketFailure, bucketHung, false
	default:
		d.wellAt = now
		return
	}
	d.judgedBy = now + verdictDelay
}

// Faltered reports whether the disk has failed so lately that a verdict may be on its way.
func (m *Monitor) Faltered() bool {
	failing := m.cfg.Store.WriteFailure(failureLife, !m.cfg.RemoteBucket) != nil
	m.mu.Lock()
	defer m.mu.Unlock()
	return failing || m.rt.Uptime() < m.disk.judgedBy
}

// tryDisk makes one trial, and notes its outcome. Unless it is hard, it ends once it has found the disk slow.
func (m *Monitor) tryDisk(doubted, hard bool) {
	syncs := 1
	if hard {
		syncs = hardTrialSyncs
	} else if doubted {
		syncs = doubtedTrialSyncs
	}
	var took time.Duration
	var made int
	err := withTrialFile(m.cfg.Dir, trialName, func(f disk.File) error {
		for ; made < syncs && (hard || took < detourAbove); made++ {
			began := m.rt.Uptime()
			if err := writeTrial(f, made); err != nil {
				return err
			}
			m.mu.Lock()
			m.disk.steppedAt = m.rt.Uptime()
			took += m.disk.steppedAt - began
			m.mu.Unlock()
		}
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.disk.trying, m.disk.trialErr = false, err
	if err == nil {
		m.disk.sync.add(took / time.Duration(made))
		m.disk.found.Sync = m.disk.sync.least()
	}
}

// writeTrial makes the nth write of a trial durable.
func writeTrial(f disk.File, n int) error {
	if _, err := f.WriteAt(make([]byte, trialBytes), int64(n*trialBytes)); err != nil {
		return err
	}
	return f.Sync()
}

func withTrialFile(dir disk.Dir, name string, use func(disk.File) error) error {
	f, name, err := disk.CreateTemp(dir, name)
	if err != nil {
		return err
	}
	if err := use(f); err != nil {
		_ = errors.Join(f.Close(), dir.Remove(name)) // the first failure says enough
		return err
	}
	return errors.Join(f.Close(), dir.Remove(name))
}

// bucketTrialName is that of an unfinished upload, so that no listing shows it and a start removes it.
const bucketTrialName = trialName + ".upload"

// bucketWatch is what is known of a bucket's own disk. No commit goes there, and a flush that hangs gives
// no error, so only trials tell. It may be slow, since no write waits for it.
type bucketWatch struct {
	// steppedAt is when the trial under way began, or when the last one ended, with trialErr.
	trying    bool
	steppedAt time.Duration
	trialErr  error
}

// checkBucket returns why the bucket's own disk cannot be written to, if so, and begins a trial if one is due. The caller holds m.mu.
func (m *Monitor) checkBucket(now time.Duration) (failure string, hung bool) {
	if m.cfg.BucketDir == nil {
		return "", false
	}
	b := &m.bucket
	if !b.trying && (b.trialErr != nil || now-b.steppedAt >= idleTrialEvery) {
		b.trying, b.steppedAt = true, now
		m.rt.Go(m.tryBucket)
	}
	switch stalled := now - b.steppedAt; {
	case b.trying && stalled >= hungAfter:
		return fmt.Sprintf("a write to the disk of its bucket has hung for %v", stalled.Round(time.Second)), true
	case b.trialErr != nil:
		return fmt.Sprint("it cannot write to the disk of its bucket: ", b.trialErr), false
	}
	return "", false
}

func (m *Monitor) tryBucket() {
	err := withTrialFile(m.cfg.BucketDir, bucketTrialName, func(f disk.File) error { return writeTrial(f, 0) })
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bucket = bucketWatch{steppedAt: m.rt.Uptime(), trialErr: err}
}
