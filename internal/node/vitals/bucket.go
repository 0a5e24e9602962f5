package vitals

import (
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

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
