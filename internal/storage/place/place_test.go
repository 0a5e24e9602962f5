package place

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const cluster quorum.ClusterID = 7

var fromTheDay = Lines{PurgeLine: parttest.Day, Horizon: parttest.Day}

// tester makes backups of a cluster whose one stream has some number of writes.
type tester struct {
	Place
	*require.Assertions
	ctx    context.Context //nolint:containedctx // the test's
	dir    string
	blocks []part.Block
	raw    []byte
}

func newTester(t testing.TB) *tester {
	file := parttest.Write(t, parttest.Workload(20, 0, 5), 0)
	blocks, dir := parttest.Open(t, file).Footer().Blocks, t.TempDir()
	b, err := bucket.Open(dir, "", "")
	require.NoError(t, err)
	return &tester{Place{sched.Real, b}, require.New(t), t.Context(), dir, blocks, file[:part.Bytes(blocks)]}
}

func (x *tester) begin() *Draft {
	d, err := x.Begin(x.ctx, cluster, fromTheDay, x.Runtime.Now(), 0)
	x.NoError(err)
	return d
}

// supply adds one file with the writes from first to last, unless the draft has all up to last.
func (x *tester) supply(d *Draft, first, last uint32) error {
	writes := func(first uint32) extent.Extent {
		return extent.Of(part.KeysOf(x.blocks), extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
	}
	if d.Held().On(parttest.Day).Contains(writes(1)) {
		return nil
	}
	return d.Add(x.ctx, Slice{Day: parttest.Day, Extent: writes(first), Blocks: x.blocks}, x.raw)
}

func (x *tester) backUp(first, last uint32, gaps ...Gap) Summary {
	d := x.begin()
	x.NoError(x.supply(d, first, last))
	made, err := d.Finish(x.ctx, gaps, nil, 0)
	x.NoError(err)
	return made
}

func (x *tester) states(all Backups, err error) (states []State) {
	x.NoError(err)
	for _, s := range all.Backups {
		states = append(states, s.State)
	}
	return states
}

func (x *tester) expire(policy Policy) []ID {
	expired, err := x.Expire(x.ctx, policy)
	x.NoError(err)
	return expired.Backups
}

func (x *tester) files(suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(x.dir, "*"+suffix))
	x.NoError(err)
	return paths
}

func TestAnUnfinishedBackupIsNamedAndItsFilesAreUsed(t *testing.T) {
	x := newTester(t)
	interrupted := x.begin()
	x.NoError(x.supply(interrupted, 1, 1))
	x.Equal([]State{Unfinished}, x.states(x.List(x.ctx)))
	_, _, err := x.Choose(x.ctx, "")
	x.ErrorContains(err, "unfinished")
	x.Empty(x.expire(Policy{Keep: 1}))

	made := x.backUp(1, 1)
	x.Zero(made.Copied)
	x.Equal([]ID{interrupted.manifest.ID}, x.expire(Policy{Keep: 1}))
	x.begin()
	x.Equal([]State{Whole, Unfinished}, x.states(x.Verify(x.ctx, "")))
	chosen, _, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.Equal(made.ID, chosen.ID)
}

func TestEveryFlippedByteIsFound(t *testing.T) {
	x := newTester(t)
	x.backUp(1, 1)
	for _, path := range append(x.files(rowsSuffix), x.files(manifestSuffix)...) {
		content, err := os.ReadFile(path)
		x.NoError(err)
		for i := 0; i < len(content); i += 7 {
			content[i] ^= 1
			x.NoError(os.WriteFile(path, content, 0o600))
			x.Equal([]State{Damaged}, x.states(x.Verify(x.ctx, "")), "byte %d of %s", i, path)
			content[i] ^= 1
		}
		x.NoError(os.WriteFile(path, content, 0o600))
		x.Equal([]State{Whole}, x.states(x.Verify(x.ctx, "")))
	}
}

func TestTheNextBackupCopiesDamagedRowsAgain(t *testing.T) {
	for name, damage := range map[string]func(x *tester, path string){
		"missing":   func(x *tester, path string) { x.NoError(os.Remove(path)) },
		"cut short": func(x *tester, path string) { x.NoError(os.Truncate(path, 10)) },
		"rotten": func(x *tester, path string) {
			content, err := os.ReadFile(path)
			x.NoError(err)
			content[5]++
			x.NoError(os.WriteFile(path, content, 0o600))
			x.states(x.Verify(x.ctx, ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newTester(t)
			x.backUp(1, 1)
			damage(x, x.files(rowsSuffix)[0])
			x.Equal([]State{Damaged}, x.states(x.List(x.ctx)))
			x.Positive(x.backUp(1, 1).Copied)
			x.Equal([]State{Damaged, Whole}, x.states(x.Verify(x.ctx, "")))
			x.expire(Policy{Keep: 1})
			x.Len(x.files(rowsSuffix+"*"), 1)
		})
	}
}

func TestExpiryKeepsWholeBackupsAndWhatTheyUse(t *testing.T) {
	x := newTester(t)
	stranger := filepath.Join(x.dir, part.Name(parttest.Day, 1))
	x.NoError(os.WriteFile(stranger, nil, 0o600))
	first, second := x.backUp(1, 1), x.backUp(2, 2)
	x.backUp(3, 3, Gap{Cause: "a hole"})
	x.Empty(x.expire(Policy{Within: time.Hour}))
	x.Empty(x.expire(Policy{Keep: 2}))
	x.Equal([]ID{first.ID}, x.expire(Policy{Keep: 1, DryRun: true}))
	x.Equal([]ID{first.ID}, x.expire(Policy{Within: time.Nanosecond}))
	x.Equal([]State{Whole, Partial}, x.states(x.Verify(x.ctx, "")))
	x.Len(x.files(rowsSuffix), 3)

	x.backUp(1, 4) // one file that makes the others redundant
	x.Contains(x.expire(Policy{Keep: 1}), second.ID)
	x.Len(x.files(rowsSuffix), 1)
	x.Len(x.files(floorSuffix), 1)
	x.FileExists(stranger)
}

func TestABackupUsesNoFileThatASlowExpiryIsAboutToDelete(t *testing.T) {
	x := newTester(t)
	x.NoError(x.supply(x.begin(), 2, 2))
	d := x.begin()
	d.manifest.Files = nil // as if the two had run side by side
	x.NoError(x.supply(d, 1, 1))
	kept, err := d.Finish(x.ctx, nil, nil, 0)
	x.NoError(err)
	x.NoError(x.put(x.ctx, string(kept.ID)+floorSuffix, nil))
	x.EqualValues(1, x.begin().Held().Writes())
}

func TestALaterVersionStopsExpiryAndBackups(t *testing.T) {
	x := newTester(t)
	x.backUp(1, 1)
	path := filepath.Join(x.dir, string(x.backUp(2, 2).ID)+manifestSuffix)
	later := binary.LittleEndian.AppendUint32([]byte(Magic), seriesVersion+1)
	x.NoError(os.WriteFile(path, binary.LittleEndian.AppendUint64(later, xxh3.Hash(later)), 0o600))
	_, err := x.Expire(x.ctx, Policy{Keep: 1})
	x.ErrorContains(err, "it has version 3")
	_, err = x.Begin(x.ctx, cluster, fromTheDay, x.Runtime.Now(), 0)
	x.ErrorContains(err, "it has version 3")
}

func TestAnotherClustersFilesAreNeverUsed(t *testing.T) {
	x := newTester(t)
	x.backUp(1, 1)
	for _, evidence := range []string{clusterSuffix, manifestSuffix} {
		_, err := x.Begin(x.ctx, cluster+1, fromTheDay, x.Runtime.Now(), 0)
		x.ErrorContains(err, "the place has the backups of the cluster with the identity "+cluster.String())
		x.NoError(os.Remove(x.files(evidence)[0]))
	}
	d, err := x.Begin(x.ctx, cluster+1, fromTheDay, x.Runtime.Now(), 0)
	x.NoError(err)
	x.Empty(d.Held())
}

func TestABackupFollowsOneWhoseClockWasAhead(t *testing.T) {
	x := newTester(t)
	ahead := newID(time.Now().Add(time.Hour), 1<<20-1, firstHistory)
	x.NoError(x.put(x.ctx, string(ahead)+begunSuffix, nil))
	x.Greater(x.backUp(1, 1).ID, ahead)
}

// Backups and expiries run side by side, and stop at any step. A backup that has finished stays whole until it expires.
func TestBackupsAndExpiriesAtOnce(t *testing.T) {
	x, overtaken := newTester(t), 0
	for seed := range uint64(300) {
		world, store := simsched.New(seed), simdisk.New(seed)
		x.NoError(world.Run(func(p *simsched.Process) {
			x.Place = Place{p, bucket.InDir(store.Dir(p, "place"))}
			x.backUp(1, 1)
			store.SetHook(func(simdisk.Op) error {
				if world.Chance(0.05) {
					sched.Sleep(x.ctx, p, world.Between(0, time.Second))
				} else if world.Chance(0.005) {
					return errors.New("interrupted")
				}
				return nil
			})
			writes := uint32(1)
			_ = sched.Each(p, 30, 5, func(i int) error {
				if i%2 == 0 {
					_, err := x.Expire(x.ctx, Policy{Keep: 1})
					return err
				}
				// Half the backups make all earlier files redundant, and the others use them.
				writes += uint32(p.Uint64() % 2)
				last := writes
				d, err := x.Begin(x.ctx, cluster, fromTheDay, x.Runtime.Now(), 0)
				for err == nil {
					if err = x.supply(d, 1, last); err == nil {
						_, err = d.Finish(x.ctx, nil, nil, 0)
					}
					if !errors.Is(err, ErrOvertaken) {
						break
					}
					err, overtaken = nil, overtaken+1
				}
				if all, err := x.Verify(x.ctx, ""); err == nil && len(all.Backups) > 0 {
					x.requireIntactUnlessExpired(all, seed)
				}
				return err
			})
			store.SetHook(nil)
			states := x.states(x.Verify(x.ctx, ""))
			x.NotContains(states, Damaged, "seed %d", seed)
			x.Contains(states, Whole, "seed %d", seed)
		}))
	}
	x.Positive(overtaken)
}

func (x *tester) requireIntactUnlessExpired(all Backups, seed uint64) {
	l, err := x.list(x.ctx)
	for _, s := range all.Backups {
		x.False(err == nil && s.State == Damaged && s.ID >= l.floor, "seed %d: %+v", seed, s)
	}
}

func FuzzManifest(f *testing.F) {
	x := newTester(f)
	x.backUp(1, 1, Gap{Cause: "a hole"})
	encoded, err := os.ReadFile(x.files(manifestSuffix)[0])
	x.NoError(err)
	f.Add(encoded[:len(encoded)-checksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decodeManifest(binary.LittleEndian.AppendUint64(slices.Clip(body), xxh3.Hash(body)))
		if err == nil {
			again, err := m.encode()
			require.NoError(t, err)
			_, err = decodeManifest(again)
			require.NoError(t, err)
			withoutRedundant(m.Files)
		}
	})
}

// A mirror that deletes nothing keeps the file, and so does a PUT that arrives late.
func TestABackupStaysFinishedIfTheMarkOfItsBeginningComesBack(t *testing.T) {
	x := newTester(t)
	first, last := x.backUp(1, 1).ID, x.backUp(1, 2).ID
	x.NoError(x.put(x.ctx, string(last)+begunSuffix, nil))
	chosen, _, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.Equal(last, chosen.ID)

	_, err = x.Expire(x.ctx, Policy{Keep: 1})
	x.NoError(err)
	l, err := x.list(x.ctx)
	x.NoError(err)
	x.NotContains(l.names, string(first)+doneSuffix)
}

func TestAnExpirySaysWhyPartialBackupsMakeItKeepAll(t *testing.T) {
	withheld := func(states ...State) []string {
		all := make([]Summary, len(states))
		for i, state := range states {
			all[i].State = state
		}
		_, why := Policy{Keep: 2}.firstKept(all, time.Time{})
		return why
	}
	require.Len(t, withheld(Whole, Partial, Partial), 1)
	require.Empty(t, withheld(Whole, Partial), "no more is kept than was asked for")
	require.Empty(t, withheld(Whole, Partial, Whole))
}
