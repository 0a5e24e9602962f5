package store_test

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	today  extent.Day      = 20_000
	stream extent.StreamID = 7
)

var ctx = context.Background()

// world is a simulated run, and the ledger of every write made in it.
type world struct {
	t           *testing.T
	main        *simsched.Process
	seed, nodes uint64
	mu          sync.Mutex // guards writes and each node's saved, for the tests that use real goroutines
	writes      []rows.Write
}

// simulate runs story on virtual time.
func simulate(t *testing.T, seed uint64, story func(w *world)) {
	t.Helper()
	require.NoError(t, simsched.New(seed).Run(func(p *simsched.Process) { story(&world{t: t, main: p, seed: seed}) }), "seed %d", seed)
}

func (w *world) sleep(d time.Duration) { sched.Sleep(ctx, w.main, d) }

// node is one disk, one seal and the store, if any, that runs on them.
type node struct {
	*store.Store
	*world
	disk, seal *simdisk.Disk
	// bucketDisk, if set, has the bucket.
	bucketDisk  *simdisk.Disk
	process     *simsched.Process
	cfg         store.Config
	seriesBytes int64
	starts      uint64
	changes     atomic.Int64
	// wrap, if set, stands between the store and its bucket.
	wrap func(bucket.Bucket) bucket.Bucket
	// saved is what the store has acknowledged, for each day.
	saved map[extent.Day]extent.Extent
}

func (w *world) newNode(cfg store.Config) *node {
	cfg.Node, cfg.BlockBytes = "n", max(cfg.BlockBytes, 200)
	w.nodes++
	seed := w.seed<<8 + w.nodes
	return &node{world: w, disk: simdisk.New(seed), seal: simdisk.New(seed), cfg: cfg, saved: map[extent.Day]extent.Extent{}}
}

// started returns a node that has begun.
func (w *world) started(cfg store.Config) *node {
	n := w.newNode(cfg)
	n.start()
	return n
}

// tryOpen ends the node's process, if it has one, and opens the store in a new one.
func (n *node) tryOpen() error {
	n.kill()
	n.process = n.main.World().NewProcess("store")
	return n.openOn(n.process)
}

func (n *node) openOn(rt sched.Runtime) (err error) {
	cfg := &n.cfg
	cfg.Runtime, cfg.Table, cfg.Changed = rt, rows.NewSeriesTable(n.seriesBytes), func() { n.changes.Add(1) }
	cfg.Dir, cfg.Seal = n.disk.Dir(rt, "data"), n.seal.Dir(rt, "seal")
	parts := n.disk.Dir(rt, "bucket")
	if n.bucketDisk != nil {
		parts = n.bucketDisk.Dir(rt, "bucket")
		cfg.BucketDir = parts
	}
	if cfg.Bucket, err = bucket.Local(parts); err != nil {
		return err
	}
	if n.wrap != nil {
		cfg.Bucket = n.wrap(cfg.Bucket)
	}
	n.Store, err = store.Open(ctx, *cfg)
	return err
}

func (n *node) tryBegin(useSeal bool) error {
	n.starts++
	return n.Begin(ctx, store.Start{Disk: 1, UseSeal: useSeal, Seal: quorum.Seal{Start: n.starts}})
}

// start starts the node from its disk alone, after killing it if it is running.
func (n *node) start() store.Boot {
	require.NoError(n.t, n.tryOpen())
	require.NoError(n.t, n.tryBegin(false))
	return n.Boot()
}

func (n *node) kill() {
	if n.process != nil {
		n.process.Kill()
		n.disk.Detach()
		n.seal.Detach()
		n.process = nil
	}
}

func (n *node) powerCut() {
	n.kill()
	n.disk.PowerCut()
}

// newWrite makes the ledger's next write, with one row for each of the first count series that lie in keys.
func (w *world) newWrite(day extent.Day, keys extent.Range, count int) rows.Write {
	w.mu.Lock()
	defer w.mu.Unlock()
	seq := len(w.writes) + 1
	write := rows.Write{ID: extent.WriteID{Stream: stream, Seq: uint32(seq)}, Keys: keys, Day: day}
	var batch rows.Batch
	for i := range count {
		if s := rows.NewSeries(testSeries(i)); keys.Contains(s.Key) {
			batch.Add(s, day.Start()+int64(seq%1400)*60_000, math.Float64bits(float64(seq*i)), "")
		}
	}
	write.Batch = batch.Pack()
	w.writes = append(w.writes, write)
	return write
}

func testSeries(i int) (tenant, labels string) {
	return fmt.Sprint("tenant", i%7), string(rows.AppendLabel(rows.AppendLabel(nil, "__name__", fmt.Sprint("m", i%5)), "i", fmt.Sprint(i)))
}

// append commits writes as ingest does, with their series interned.
func (n *node) append(writes ...rows.Write) error {
	interned := slices.Clone(writes)
	for i, w := range writes {
		batch := w.Batch.Unpack()
		for j, s := range batch.Series {
			batch.Series[j] = n.cfg.Table.Intern(s.Tenant(), s.Labels())
		}
		interned[i].Batch = batch.Pack()
	}
	commit := n.Append(interned)
	n.cfg.Runtime.Wait(ctx, commit.Done(), sched.Forever)
	if commit.Err() == nil {
		for _, w := range writes {
			n.save(w.Day, extent.OfWrite(w.Keys, w.ID))
		}
	}
	return commit.Err()
}

func (n *node) save(day extent.Day, e extent.Extent) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.saved[day] = n.saved[day].Union(e)
}

// write commits count new writes of 40 series each, one after another.
func (n *node) write(count int) {
	for range count {
		require.NoError(n.t, n.append(n.newWrite(today, extent.All, 40)))
	}
}

func (n *node) flush() { require.NoError(n.t, n.Flush(ctx, extent.All)) }

// flushed commits count writes and leaves them only in parts.
func (n *node) flushed(count int) {
	n.write(count)
	n.flush()
	n.sleep(max(n.cfg.KeepLog, store.DefaultKeepLog) + time.Second)
	n.judge(kept.Safe)
	require.Empty(n.t, n.files("data", ".log"))
}

// judge gives the cluster's verdict on the segments that are kept, if there are any.
func (n *node) judge(verdict kept.Verdict) {
	soon, cancel := n.cfg.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	if log, err := n.KeptLog(soon, 0); err == nil {
		require.NoError(n.t, n.Heed(ctx, log, verdict))
		sched.Sleep(ctx, n.cfg.Runtime, time.Second)
	}
}

func (n *node) scrub() store.ScrubReport {
	report, err := n.Scrub(ctx)
	require.NoError(n.t, err)
	return report
}

func (n *node) files(dir, suffix string) (names []string) {
	for _, e := range n.disk.Files(dir) {
		if strings.HasSuffix(e.Name, suffix) {
			names = append(names, e.Name)
		}
	}
	return names
}

func (n *node) cell(day extent.Day) store.Cell {
	if cells := n.Cells(extent.All, day, day); len(cells) > 0 {
		return cells[0]
	}
	return store.Cell{Day: day}
}

func (n *node) wants() extent.Extent {
	cell := n.cell(today)
	return cell.Known.Extent.Subtract(cell.Held)
}

type row struct {
	labels string
	time   int64
	value  uint64
}

// scanPart calls visit for each series in the live keys of p within keys.
func scanPart(p *store.Part, keys extent.Range, visit func(*rows.Series, *rows.Samples)) error {
	r, err := p.Reader(ctx)
	if err != nil {
		return err
	}
	live := p.Extent.Clip(keys).Keys()
	blocks := slices.DeleteFunc(slices.Clone(r.Footer().Blocks), func(b part.Block) bool { return !live.Overlaps(b.Keys) })
	for contents, err := range r.Scan(blocks) {
		if err != nil {
			return err
		}
		for i := range contents.Len() {
			var samples rows.Samples
			series, err := contents.Series(i)
			if err == nil {
				err = contents.Samples(i, math.MinInt64, math.MaxInt64, &samples)
			}
			if err != nil {
				return err
			}
			if live.Contains(series.Key) {
				visit(series, &samples)
			}
		}
	}
	return nil
}

// read returns a day's rows and the extent that the snapshot says they have.
func (n *node) read(day extent.Day) (found map[row]bool, claimed extent.Extent) {
	found = map[row]bool{}
	add := func(s *rows.Series, samples *rows.Samples) {
		for i, t := range samples.Times {
			found[row{strings.Clone(s.Labels), t, samples.Values[i]}] = true
		}
	}
	snapshot := n.Snapshot(extent.All, day, day)
	defer snapshot.Close()
	for _, view := range snapshot.Days {
		for _, p := range view.Parts {
			require.NoError(n.t, scanPart(p, extent.All, add), "seed %d", n.seed)
			claimed = claimed.Union(p.Extent)
		}
		for _, h := range view.Heads {
			for s, samples := range h.Sorted(extent.All) {
				add(s, samples)
			}
			claimed = claimed.Union(h.Extent)
		}
	}
	return found, claimed
}

// checkHonest requires that the store has every row that it says it holds, and
// that the time bounds of whatever it knows are true.
func (n *node) checkHonest() {
	for _, cell := range n.Cells(extent.All, extent.MinDay, extent.MaxDay) {
		found, claimed := n.read(cell.Day)
		require.Equal(n.t, cell.Held.String(), claimed.String(), "seed %d: held is not what a snapshot has", n.seed)
		require.True(n.t, cell.Known.Extent.Contains(cell.Held), "seed %d: held is not known", n.seed)
		for _, w := range n.writes {
			if w.Day != cell.Day || w.Batch.Len() == 0 {
				continue
			}
			during := cell.Known.During(w.Batch.Bounds())
			batch := w.Batch.Unpack()
			for i, s := range batch.Series {
				at := extent.Range{First: s.Key, Last: s.Key}
				if claimed.HasWrite(at, w.ID) && !found[row{s.Labels(), batch.Times[i], batch.Values[i]}] {
					require.Fail(n.t, "a held row is missing", "seed %d, write %v", n.seed, w.ID)
				}
				if cell.Known.Extent.HasWrite(at, w.ID) && !during.HasWrite(at, w.ID) {
					require.Fail(n.t, "a row lies outside its write's time bounds", "seed %d, write %v", n.seed, w.ID)
				}
			}
		}
	}
}

// checkWhole requires, besides, that it holds all that it acknowledged.
func (n *node) checkWhole() {
	n.checkHonest()
	for day, saved := range n.saved {
		require.Equal(n.t, "none", saved.Subtract(n.cell(day).Held).String(), "seed %d: acknowledged but not held", n.seed)
	}
}

// compact rewrites all of today's intact parts into the given number of key ranges.
func (n *node) compact(pieces int) error {
	snapshot := n.Snapshot(extent.All, today, today)
	defer snapshot.Close()
	if len(snapshot.Days) == 0 {
		return nil
	}
	inputs := slices.DeleteFunc(slices.Clone(snapshot.Days[0].Parts), func(p *store.Part) bool { return p.Quarantined })
	if len(inputs) == 0 {
		return nil
	}
	cuts := extent.All.Split(pieces)
	return n.Rewrite(ctx, today, inputs, cuts, func(i int, w *part.Writer) error { return mergeInto(w, inputs, cuts[i]) })
}

func mergeInto(w *part.Writer, inputs []*store.Part, keys extent.Range) error {
	var order []*rows.Series
	merged := map[string]*rows.Samples{}
	for _, p := range inputs {
		err := scanPart(p, keys, func(s *rows.Series, samples *rows.Samples) {
			if merged[s.Labels] == nil {
				merged[s.Labels], order = new(rows.Samples), append(order, s)
			}
			merged[s.Labels].Merge(samples)
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(order, rows.Compare)
	for _, s := range order {
		if err := w.Add(s, merged[s.Labels]); err != nil {
			return err
		}
	}
	return nil
}

func originOf(offer store.Offer) *store.Origin {
	origin, err := offer.Origin()
	if err != nil {
		panic(err)
	}
	return origin
}

// fetch copies what one offer of at most maxBytes has of want, a run of blocks
// at a time, and returns the bytes copied.
func (n *node) fetch(from *node, want extent.Extent, maxBytes int64) (bytes int64, err error) {
	offer, err := from.Offer(ctx, today, want, store.Terms{MaxBytes: maxBytes})
	if err != nil {
		return 0, err
	}
	for _, source := range offer.Parts {
		for run := range part.Runs(source.Blocks) {
			source.Blocks = run
			raw := make([]byte, part.Bytes(run))
			if err := from.ReadBlocks(ctx, today, source.Info.ID, run, raw); err != nil {
				return bytes, err
			}
			if err := n.Install(ctx, store.Slice{Source: source, Raw: inOnePiece(raw), Origin: originOf(offer)}); err != nil {
				return bytes, err
			}
			bytes += int64(len(raw))
			n.save(today, source.Info.Extent.Clip(extent.Range{First: run[0].Keys.First, Last: run[len(run)-1].Keys.Last}))
		}
	}
	return bytes, nil
}

// inOnePiece returns a Slice.Raw that yields raw all at once.
func inOnePiece(raw []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) { yield(raw, nil) }
}

// heal fetches from a peer until it has nothing more that n lacks, and returns the bytes copied.
func (n *node) heal(from *node) (total int64) {
	for {
		bytes, err := n.fetch(from, from.cell(today).Held.Subtract(n.cell(today).Held), 1<<20)
		require.NoError(n.t, err)
		if total += bytes; bytes == 0 {
			return total
		}
	}
}

// blocksOf returns the blocks of a part file.
func (n *node) blocksOf(name string) []part.Block {
	data := n.disk.Bytes("bucket", name)
	r, err := part.Open(name, strings.NewReader(string(data)), int64(len(data)), nil)
	require.NoError(n.t, err)
	return r.Footer().Blocks
}

func ids(first, last uint32) extent.Extent {
	return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: stream, First: first, Last: last}))
}

func requireExtent(t *testing.T, want, got extent.Extent) {
	t.Helper()
	require.Equal(t, want.String(), got.String())
}
