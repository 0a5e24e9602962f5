package harness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Copies returns how many the cluster keeps of each row.
func (c *Cluster) Copies() int { return quorum.Replicas }

// In returns the node's entry in a status, or zeros if it has none.
func (n *Node) In(status adminapi.Status) adminapi.NodeStatus {
	for _, s := range status.Nodes {
		if string(s.ID) == n.ID {
			return s
		}
	}
	return adminapi.NodeStatus{}
}

// ForceCompact has the node merge all that it has, whatever its partners lack.
func (n *Node) ForceCompact(ctx context.Context) error {
	return n.Admin.Request(ctx, http.MethodPost, adminapi.Prefix+"compact?force=true")
}

// AwaitReady waits until the node says that it takes requests. It fails if the node exits.
// It keeps asking often, so that a test acts at once on a node that says so too soon.
func (n *Node) AwaitReady(ctx context.Context) error { return n.awaitProbe(ctx, "ready", func() {}) }

// AwaitProbe waits until the node passes the probe "ready" or "serving". It fails if the node exits.
// It asks less often as time passes, or a zone's probes would outnumber its clients' requests.
func (n *Node) AwaitProbe(ctx context.Context, probe string) error {
	const pausesInWait = 40
	began := time.Now()
	return n.awaitProbe(ctx, probe, func() { time.Sleep(time.Since(began) / pausesInWait) })
}

func (n *Node) awaitProbe(ctx context.Context, probe string, pause func()) error {
	return n.Watch(ctx, func(ctx context.Context) error {
		return Await(ctx, n.ID+" to be "+probe, 10*time.Millisecond, func(ctx context.Context) error {
			pause()
			return n.Admin.Request(ctx, http.MethodGet, "/-/"+probe)
		})
	})
}

// Counter returns one of the node's own counters, summed over its labels.
func (n *Node) Counter(ctx context.Context, name string) (float64, error) {
	metrics, err := n.Admin.Metrics(ctx)
	return metrics[name], err
}

// LiveHeap has the node collect its garbage, and returns the bytes that were live.
func (n *Node) LiveHeap(ctx context.Context) (float64, error) {
	if err := n.Admin.Request(ctx, http.MethodGet, "/debug/pprof/heap?gc=1"); err != nil {
		return 0, err
	}
	return n.Counter(ctx, "go_memstats_heap_alloc_bytes")
}

// AwaitDamage waits until the node has found damage since it started, and returns
// the last time at which it had not.
func (n *Node) AwaitDamage(ctx context.Context) (time.Time, error) {
	clean := time.Now()
	err := Await(ctx, n.ID+" to find damage", time.Millisecond, func(ctx context.Context) error {
		asked := time.Now()
		found, err := n.Counter(ctx, damageCounter)
		if err == nil && found == 0 {
			clean, err = asked, fmt.Errorf("%s is 0", damageCounter)
		}
		return err
	})
	return clean, err
}

const damageCounter = "stemma_store_damage_total"

// IndexBytes returns the size of the node's files other than its parts, its log and the room that it keeps in reserve.
func (n *Node) IndexBytes() (bytes int64) {
	for path, size := range FileSizes(n.Dir) {
		name := filepath.Base(path)
		if _, isLog := segment.ParseName(name); !isLog && name != disk.ReserveName && !strings.HasPrefix(path, n.Bucket) {
			bytes += size
		}
	}
	return bytes
}

// crashBytes is how much of a crash's report is shown.
const crashBytes = 6000

// CheckLog fails if a process's log shows a race, a crash, or a panic that the process outlived.
func CheckLog(path string) error {
	text, err := os.ReadFile(path)
	for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "panic serving", "parser panic: ", sched.MistakeSign} {
		if _, crash, found := strings.Cut(string(text), sign); found {
			err = errors.Join(err, fmt.Errorf("%s: %s%.*s", path, sign, crashBytes, crash))
		}
	}
	return err
}

// Healthy fails unless the node passes its liveness probe.
func (n *Node) Healthy(ctx context.Context) error {
	return n.Admin.Request(ctx, http.MethodGet, "/-/healthy")
}

// Patience is how long any one wait lasts unless its context ends sooner. It is
// the time within which replicas promise to converge.
const Patience = 10 * time.Minute

// Await calls try, with a pause in between, until it returns nil. If ctx or
// Patience runs out first, the error gives what was awaited and the last reason.
func Await(ctx context.Context, what string, pause time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var reason error
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if !loadgen.Sleep(ctx, pause) {
			return fmt.Errorf("waiting for %s: %w: %w", what, ctx.Err(), reason)
		}
	}
}
