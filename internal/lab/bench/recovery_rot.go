package bench

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// rot inverts one byte in each of the victim's parts, and has a scrub find them. What mending them writes is the
// part files that the victim gains beyond a peer's, which takes the same live rows, and at least what it fetches.
// They are counted for some calms more, to catch a later rewrite.
func (r *recoveryRun) rot(ctx context.Context) error {
	const maxWrittenShare, calmsAfter = 0.1, 4
	parts, stored, err := r.flipEachPart(ctx)
	if err != nil {
		return err
	}
	before, err := r.status(ctx)
	if err != nil {
		return err
	}
	victimGained, peerGained := followParts(ctx, r.victim), followParts(ctx, r.peers()[0])
	seconds, healed, err := r.timeUntil(ctx, "healing", converged, func() error { return r.victim.Admin.Scrub(ctx) })
	if err != nil {
		return err
	}
	wait(ctx, calmsAfter*r.Calm)
	fetched := r.victim.In(healed).RepairBytesIn - r.victim.In(before).RepairBytesIn
	written := float64(max(victimGained()-peerGained(), fetched))
	r.addHeal(stored, seconds) // the scrub must read it all
	r.report.add("fetched_mb", float64(fetched)/megabyte)
	r.report.add("written_mb", written/megabyte)
	r.report.atMost("written_over_stored", written/float64(stored), maxWrittenShare)
	r.report.add("a_block_of_each_over_stored", float64(parts)*part.DefaultBlockBytes/float64(stored))
	return nil
}

// flipEachPart damages the middle of each of the victim's parts, and returns their number and size.
func (r *recoveryRun) flipEachPart(ctx context.Context) (parts int, bytes int64, err error) {
	sizes, err := r.victim.PartSizes(ctx)
	if err != nil {
		return 0, 0, err
	}
	r.env.say("inverting one byte in each of %d parts", len(sizes))
	for name, size := range sizes {
		switch err := r.victim.FlipPart(ctx, name, size/2, 1); {
		case errors.Is(err, fs.ErrNotExist): // merged since
		case err != nil:
			return 0, 0, err
		default:
			parts, bytes = parts+1, bytes+size
		}
	}
	return parts, bytes, harness.Evict(r.victim.Bucket)
}

// followParts watches a node's local bucket until gained is called, which returns the bytes of the files that
// were new, whether or not they lasted. The kernel's count of a process's writes will not do: each commit to
// the log adds a whole large page to it.
func followParts(ctx context.Context, n *harness.Node) (gained func() int64) {
	const every = 20 * time.Millisecond
	ctx, stop := context.WithCancel(ctx)
	old, total := harness.FileSizes(n.Bucket), make(chan int64, 1)
	go func() {
		seen := map[string]int64{}
		for loadgen.Sleep(ctx, every) {
			maps.Copy(seen, harness.FileSizes(n.Bucket))
		}
		var bytes int64
		for path, size := range seen {
			if strings.HasSuffix(path, part.Suffix) || strings.HasSuffix(path, pack.Suffix) {
				bytes += max(0, size-old[path])
			}
		}
		total <- bytes
	}()
	return func() int64 {
		stop()
		return <-total
	}
}
