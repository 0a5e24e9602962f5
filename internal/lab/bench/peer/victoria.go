package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Victoria is a VictoriaMetrics cluster that keeps three copies of each row:
// three vmstorage processes, one vminsert and one vmselect. Or else it is the
// single-node version, which keeps one copy and has one tenant.
type Victoria struct {
	group
	client   *loadgen.Client
	storages []string // their HTTP addresses
	data     string   // the first one's directory
}

// StartVictoria runs the programs in binaries on the given CPUs, with their files under dir.
func StartVictoria(ctx context.Context, binaries, dir, cpus string, searchFlags ...string) (_ *Victoria, err error) {
	const replicas = 3
	port, release, err := harness.ReservePorts(3*replicas + 2)
	if err != nil {
		return nil, err
	}
	v := &Victoria{group: group{cpus: cpus, releasePorts: release}, data: filepath.Join(dir, "storage0", "data")}
	defer func() {
		if err != nil {
			err = errors.Join(err, v.Close())
		}
	}()
	next := func() string { port++; return loopback(port - 1) }
	start := func(program, name, addr string, flags ...string) error {
		command := append([]string{filepath.Join(binaries, program), "-httpListenAddr=" + addr}, flags...)
		_, err := v.start(ctx, filepath.Join(dir, name), "http://"+addr+"/health", command...)
		return err
	}

	const dedup, replication = "-dedup.minScrapeInterval=1ms", "-replicationFactor=3"
	storing := []string{dedup, "-storageDataPath=data", "-retentionPeriod=100d"}
	searching := []string{"-search.disableCache", "-search.latencyOffset=0s", "-search.maxSeries=20000000", "-search.maxUniqueTimeseries=20000000"}
	searching = slices.Concat(searching, searchFlags) // the last of a name counts
	if _, err := os.Stat(filepath.Join(binaries, "vmstorage")); err != nil {
		v.storages = []string{next()}
		v.client = loadgen.NewClient(nil, "http://"+v.storages[0])
		return v, start("victoria-metrics", "storage0", v.storages[0], slices.Concat(storing, searching)...)
	}
	var inserts, selects []string
	for i := range replicas {
		v.storages, inserts, selects = append(v.storages, next()), append(inserts, next()), append(selects, next())
		err := start("vmstorage", fmt.Sprint("storage", i), v.storages[i],
			append(storing, "-vminsertAddr="+inserts[i], "-vmselectAddr="+selects[i])...)
		if err != nil {
			return nil, err
		}
	}
	writes, reads := next(), next()
	if err := start("vminsert", "insert", writes, replication, "-storageNode="+strings.Join(inserts, ",")); err != nil {
		return nil, err
	}
	err = start("vmselect", "select", reads, append(searching, replication, dedup, "-storageNode="+strings.Join(selects, ","))...)
	if err != nil {
		return nil, err
	}
	v.client = loadgen.NewClient(nil, "http://"+writes+"/insert/{tenant}/prometheus")
	v.client.Reads.Set("http://" + reads + "/select/{tenant}/prometheus")
	return v, nil
}

// Client returns a client of it.
func (v *Victoria) Client() *loadgen.Client { return v.client }

// Copies returns how many it keeps of each row.
func (v *Victoria) Copies() int { return len(v.storages) }

// Driver returns a driver that allows for VictoriaMetrics' rounding of floats to decimals.
func (v *Victoria) Driver(w *loadgen.Workload) *loadgen.Driver {
	d := loadgen.NewDriver(w, v.client)
	d.Tolerance = 1e-9
	return d
}

var activeMerges = regexp.MustCompile(`(?m)^vm_active_(force_)?merges(\{.*\})? [1-9].*$`)

// Settle flushes and merges all that it can, and returns when that is done.
func (v *Victoria) Settle(ctx context.Context) error {
	const pause = 2 * time.Second // vminsert's buffers drain, and /metrics is cached, for up to a second
	for _, action := range []string{"force_flush", "force_merge"} {
		loadgen.Sleep(ctx, pause)
		for _, addr := range v.storages {
			if _, err := call(ctx, "http://"+addr+"/internal/"+action, nil); err != nil {
				return err
			}
		}
	}
	loadgen.Sleep(ctx, pause)
	return harness.Await(ctx, "VictoriaMetrics' merges", pause, func(ctx context.Context) error {
		for _, addr := range v.storages {
			metrics, err := call(ctx, "http://"+addr+"/metrics", nil)
			if err != nil {
				return err
			}
			if line := activeMerges.Find(metrics); line != nil {
				return errors.New(string(line))
			}
		}
		return nil
	})
}

// ReplicaBytes returns the size of one copy of the samples and their index.
func (v *Victoria) ReplicaBytes(context.Context) (int64, error) {
	return harness.DirBytes(v.data) - harness.DirBytes(filepath.Join(v.data, "cache")), nil
}
