package store_test

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// hanging is a server on which the reads of some blocks of one part time out.
type hanging struct {
	bucket.Bucket
	rt     sched.Runtime
	name   string
	blocks []part.Block
}

func (h *hanging) Open(ctx context.Context, name string) (bucket.Object, error) {
	object, err := h.Bucket.Open(ctx, name)
	if err != nil || name != h.name {
		return object, err
	}
	return hangingObject{object, h}, nil
}

type hangingObject struct {
	bucket.Object
	server *hanging
}

func (o hangingObject) ReadAt(p []byte, offset int64) (int, error) {
	for _, b := range o.server.blocks {
		if offset <= b.Offset && b.Offset < offset+int64(len(p)) {
			sched.Sleep(ctx, o.server.rt, 30*time.Second)
			return 0, errors.New("no answer")
		}
	}
	return o.Object.ReadAt(p, offset)
}

func TestBlocksThatS3HangsOnAreSoonSetAside(t *testing.T) {
	for name, bad := range map[string][2]int{"the first": {0, 1}, "one": {7, 8}, "two": {7, 9}} {
		t.Run(name, func(t *testing.T) { require.Less(t, scrubHungBlocks(t, bad), 3*time.Minute) })
	}
}

// Each block takes its own half minute to fail. All that while, the part must not pass for a copy.
func TestManyBlocksThatS3HangsOnSoonStopCounting(t *testing.T) {
	for name, bad := range map[string][2]int{"many": {0, 50}, "many within": {3, 50}} {
		t.Run(name, func(t *testing.T) { scrubHungBlocks(t, bad) })
	}
}

// silentUploads is a server that serves reads, and on which uploads time out while hang is set.
type silentUploads struct {
	bucket.Bucket
	rt   sched.Runtime
	hang bool
}

func (s *silentUploads) Create(ctx context.Context, name string) (bucket.Upload, error) {
	if s.hang {
		sched.Sleep(ctx, s.rt, time.Minute)
		return nil, errors.New("no answer")
	}
	return s.Bucket.Create(ctx, name)
}

func TestAFailedFlushIsReportedWhileItsRetryHangs(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, server := w.newNode(store.Config{FlushInterval: time.Second}), new(silentUploads)
		n.wrap = func(b bucket.Bucket) bucket.Bucket {
			server.Bucket, server.rt = b, n.cfg.Runtime
			return server
		}
		n.start()
		server.hang = true
		require.NoError(t, n.append(n.newWrite(today, extent.All, 1)))
		w.sleep(70 * time.Second)
		for range 300 {
			require.True(t, n.CannotWrite())
			w.sleep(time.Second)
		}
		server.hang = false
		w.sleep(70 * time.Second)
		require.False(t, n.CannotWrite())
	})
}

// smallReadsOnly is a server that fails every read of more than a few bytes while on is set, as a bad proxy may.
type smallReadsOnly struct {
	bucket.Bucket
	on bool
}

func (s *smallReadsOnly) Open(ctx context.Context, name string) (bucket.Object, error) {
	object, err := s.Bucket.Open(ctx, name)
	return smallReadsObject{object, s}, err
}

type smallReadsObject struct {
	bucket.Object
	server *smallReadsOnly
}

func (o smallReadsObject) ReadAt(p []byte, offset int64) (int, error) {
	if o.server.on && len(p) > 8 {
		return 0, errors.New("the connection was reset")
	}
	return o.Object.ReadAt(p, offset)
}

// No part can be blamed, since none can be read, and the probes find the server well.
func TestPartsDoNotCountWhileS3FailsAllLargeReads(t *testing.T) {
	for _, finder := range []string{"scrub", "reader"} {
		t.Run(finder, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, server := w.newNode(store.Config{}), new(smallReadsOnly)
				var breaker *bucket.Breaker
				n.wrap = func(b bucket.Bucket) bucket.Bucket {
					server.Bucket = b
					breaker = bucket.NewBreaker(server, "label", n.cfg.Runtime, slog.New(slog.DiscardHandler))
					return breaker
				}
				n.start()
				n.flushed(3)
				server.on = true
				if finder == "scrub" {
					_, err := n.Scrub(ctx)
					require.Error(t, err)
				} else {
					snapshot := n.Snapshot(extent.All, today, today)
					object, err := breaker.Open(ctx, n.Parts()[0].File)
					require.NoError(t, err)
					_, err = object.ReadAt(make([]byte, 64), 0)
					n.Fail(ctx, snapshot.Days[0].Parts[0], err)
					snapshot.Close()
				}
				for range 300 {
					require.True(t, n.Unconfirmed())
					w.sleep(time.Second)
				}
				server.on = false
				w.sleep(5 * time.Second)
				require.False(t, n.Unconfirmed())
				require.Zero(t, n.Stats().Quarantined)
			})
		})
	}
}

func TestOneHungCheckHoldsUpNoOther(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, server := w.withHangingServer()
		server.blocks = n.blocksOf(server.name)
		snapshot := n.Snapshot(extent.All, today, today)
		defer snapshot.Close()
		parts := snapshot.Days[0].Parts
		n.Fail(ctx, parts[0], syscall.EIO)
		w.sleep(time.Second)
		n.disk.Flip("bucket", n.Parts()[1].File, n.blocksOf(n.Parts()[1].File)[0].Offset)
		n.Fail(ctx, parts[1], syscall.EIO)
		w.sleep(time.Second)
		require.Equal(t, 1, n.Stats().Quarantined)
		require.True(t, n.Unconfirmed())
	})
}

func TestGoodBlocksBetweenThoseThatS3HangsOnStayHeld(t *testing.T) {
	scrubHungBlocks(t, [2]int{3, 4}, [2]int{49, 50})
	scrubHungBlocks(t, [2]int{0, 20}, [2]int{21, 50})
}

// withHangingServer returns a node with two parts, and the server that can hang on the first.
func (w *world) withHangingServer() (*node, *hanging) {
	n, server := w.newNode(store.Config{}), new(hanging)
	n.wrap = func(b bucket.Bucket) bucket.Bucket {
		server.Bucket, server.rt = b, n.cfg.Runtime
		return bucket.NewBreaker(server, "label", server.rt, slog.New(slog.DiscardHandler))
	}
	n.start()
	require.NoError(w.t, n.append(n.newWrite(today, extent.All, 10_000)))
	n.flush()
	server.name = n.files("bucket", ".part")[0]
	n.flushed(1) // which shows that the server gives other objects
	return n, server
}

// scrubHungBlocks has S3 hang on spans of a part's blocks, and returns how long a scrub takes.
// Just those blocks must be set aside, and be taken back once S3 gives them.
func scrubHungBlocks(t *testing.T, spans ...[2]int) (took time.Duration) {
	simulate(t, 1, func(w *world) {
		n, server := w.withHangingServer()
		whole := n.cell(today).Held

		var lost extent.Extent
		for _, span := range spans {
			bad := n.blocksOf(server.name)[span[0]:span[1]]
			server.blocks = append(server.blocks, bad...)
			lost = lost.Union(ids(1, 1).Clip(extent.Range{First: bad[0].Keys.First, Last: bad[len(bad)-1].Keys.Last}))
		}
		began, counted := w.main.Uptime(), time.Duration(0)
		w.main.Go(func() {
			for ; took == 0; w.sleep(time.Second) {
				if !n.Unconfirmed() && n.wants().IsEmpty() {
					counted = w.main.Uptime() - began
				}
			}
		})
		require.Equal(t, 1, n.scrub().Damaged)
		took = w.main.Uptime() - began
		require.Less(t, counted, 70*time.Second, "the part went on counting as a copy")
		require.False(t, n.Unconfirmed())
		requireExtent(t, lost, n.wants())

		server.blocks = nil
		w.sleep(15 * time.Minute)
		requireExtent(t, whole, n.cell(today).Held)
		n.checkWhole()
	})
	return took
}

func TestPartsAreMissingUnlessTheirPackWasNotAnsweredFor(t *testing.T) {
	for failure, missing := range map[error]int{errors.New("no answer"): 0, syscall.EIO: 6} {
		simulate(t, 1, func(w *world) {
			n, _, name := w.onePack()
			n.disk.SetHook(func(op simdisk.Op) error {
				if op.Kind == simdisk.Open && op.Name == name {
					return failure
				}
				return nil
			})
			require.NoError(t, n.tryOpen())
			require.Equal(t, missing, n.MissingParts())
			n.kill()
		})
	}
}
