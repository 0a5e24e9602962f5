package store_test

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Write 2 has rows hours after writes 1 and 3. A peer's known then names all three again, beside a write of another stream.
func TestNoDamageLeavesAWriteWithTheTimeBoundsOfItsNeighbours(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			late := today.Start() + (6 * time.Hour).Milliseconds()
			for seq := 1; seq <= 3; seq++ {
				write := w.newWrite(today, extent.All, 1)
				if seq == 2 {
					var batch rows.Batch
					batch.Add(rows.NewSeries(testSeries(0)), late, 0, "")
					write.Batch = batch.Pack()
					w.writes[1] = write
				}
				require.NoError(t, n.append(write))
				if flushed && seq == 2 {
					n.flush()
				}
			}
			peer := n.cell(today)
			peer.Known = peer.Known.Union(extent.AllDay(extent.OfWrite(extent.All, extent.WriteID{Stream: stream + 1, Seq: 1})))
			require.NoError(t, n.Inherit(ctx, []store.Cell{peer}))
			n.start() // which syncs the last sync point too
			n.kill()
			image := n.disk.Durable()
			for _, file := range image.Files("data") {
				for offset := int64(0); offset < file.Size; offset += 3 {
					n.kill()
					n.disk.Restore(image)
					n.disk.Flip("data", file.Name, offset)
					for range 2 {
						n.start()
						n.checkHonest()
					}
				}
			}
		})
	}
}

// The log ends before write 2, which looks like a torn tail. The index still names it, and write 3 comes at the time of write 1.
func TestACutLogLeavesNoWriteWithTheTimeBoundsOfItsNeighbours(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		first, second, third := w.newWrite(today, extent.All, 1), w.newWrite(today, extent.All, 1), w.newWrite(today, extent.All, 1)
		var batch rows.Batch
		batch.Add(rows.NewSeries(testSeries(0)), today.Start()+(6*time.Hour).Milliseconds(), 0, "")
		second.Batch = batch.Pack()
		w.writes[1] = second
		require.NoError(t, n.append(first))
		log := n.files("data", ".log")[0]
		short := n.disk.Bytes("data", log)
		require.NoError(t, n.append(second))
		peer := n.cell(today)
		peer.Known = peer.Known.Union(extent.AllDay(extent.OfWrite(extent.All, extent.WriteID{Stream: stream + 1, Seq: 1})))
		require.NoError(t, n.Inherit(ctx, []store.Cell{peer}))
		n.kill()
		n.disk.Put("data", log, short)

		require.False(t, n.start().Damaged)
		require.NoError(t, n.append(third))
		for range 3 {
			n.checkHonest()
			known := n.cell(today).Known
			require.True(t, known.Extent.HasWrite(extent.All, second.ID))
			require.False(t, known.During(second.Batch.Bounds()).HasWrite(extent.All, first.ID), "the log's writes keep their bounds")
			require.NoError(t, n.tryOpen())
			require.True(t, n.cell(today).Known.During(second.Batch.Bounds()).HasWrite(extent.All, second.ID), "as a salvage sees it")
			require.NoError(t, n.tryBegin(false))
			n.flush()
		}
	})
}

// withNarrowBounds returns a node that lacks write 2 and has it at the time of write 1, as an earlier release could save it.
// Its rows are six hours later, like those of any more writes. The peer has all in one part.
func (w *world) withNarrowBounds(writes int) (n, peer *node) {
	n, peer = w.started(store.Config{}), w.started(store.Config{})
	var times extent.TimesBuilder
	for i := range writes {
		at := today.Start() + int64(min(i, 1))*(6*time.Hour).Milliseconds()
		var batch rows.Batch
		batch.Add(rows.NewSeries(testSeries(i)), at, 0, "")
		w.newWrite(today, extent.All, 0)
		w.writes[i].Batch = batch.Pack()
		require.NoError(w.t, peer.append(w.writes[i]))
		if i == 1 {
			at = today.Start()
		}
		times.Add(w.writes[i].ID, at, at)
	}
	peer.flush()
	saved := peer.cell(today)
	saved.Known.Times = times.Build()
	require.NoError(w.t, n.Inherit(ctx, []store.Cell{saved}))
	require.False(w.t, n.cell(today).Known.During(w.writes[1].Batch.Bounds()).HasWrite(extent.All, w.writes[1].ID))
	return n, peer
}

func TestARepairWidensTimeBoundsThatAreTooNarrow(t *testing.T) {
	for name, repair := range map[string]func(n, peer *node){
		"from a part": func(n, peer *node) { n.heal(peer) },
		"from a log":  func(n, _ *node) { require.NoError(t, n.Commit(ctx, n.writes)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, peer := w.withNarrowBounds(3)
				repair(n, peer)
				n.checkHonest()
				n.kill()
				n.start()
				n.checkHonest()
			})
		})
	}
}

// restartFromAnEarlierRelease restarts a node on its index as release 0.6.0 would have written it.
func (n *node) restartFromAnEarlierRelease() {
	n.kill()
	file, loaded, err := index.Load(n.disk.Dir(n.main, "data"), nil, n.main, 1)
	require.NoError(n.t, err)
	for _, e := range loaded.Edits {
		e.Distrusted = nil
	}
	file.Close()
	require.NoError(n.t, file.Commit(nil, func() []*index.Edit { return loaded.Edits }))
	file.Close()
	require.False(n.t, n.start().Damaged)
}

func TestAStartWidensTheTimeBoundsOfAnEarlierRelease(t *testing.T) {
	for name, tc := range map[string]struct {
		writes  int
		adopted bool
	}{"lost": {2, false}, "alone at its time": {2, true}, "beside another write": {3, true}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, peer := w.withNarrowBounds(tc.writes)
				if file := peer.files("bucket", ".part")[0]; tc.adopted {
					n.disk.Put("bucket", file, peer.disk.Bytes("bucket", file))
					require.Equal(t, 1, n.scrub().Adopted)
				}
				n.restartFromAnEarlierRelease()
				n.checkHonest()
			})
		})
	}
}

func TestOnlyTheDaysOfAnEarlierReleaseAreWidenedAtEveryStart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		inherit := func(day extent.Day, stream extent.StreamID) (isWide func() bool) {
			id := extent.WriteID{Stream: stream, Seq: 1}
			writes := extent.OfWrite(extent.All, id)
			known := extent.Known{Extent: writes, Times: extent.Times{}.With(writes.IDs(), day.Start(), day.Start())}
			require.NoError(t, n.Inherit(ctx, []store.Cell{{Day: day, Known: known, Trusted: true}}))
			noon := day.Start() + (12 * time.Hour).Milliseconds()
			return func() bool { return n.cell(day).Known.During(noon, noon).HasWrite(extent.All, id) }
		}
		inherit(today, 1)
		n.restartFromAnEarlierRelease()
		handedBack, later := inherit(today, 2), inherit(today+1, 3)
		n.powerCut()
		n.start()
		require.True(t, handedBack())
		require.False(t, later())
	})
}

// decodedAs returns what a node decodes when it is sent a message.
func decodedAs[T any](t *testing.T, message any) (decoded T) {
	encoded, err := cbor.Marshal(message)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &decoded))
	return decoded
}

func TestAnEmptyNodeInheritsNoUntrustedTimeBounds(t *testing.T) {
	simulate(t, 1, func(w *world) {
		old, _ := w.withNarrowBounds(2)
		n := w.started(store.Config{})
		sent := map[string]any{"Day": today, "Known": old.cell(today).Known}
		require.NoError(t, n.Inherit(ctx, []store.Cell{decodedAs[store.Cell](t, sent)}))
		n.checkHonest()
		n.powerCut()
		n.start()
		n.checkHonest()
	})
}

func TestAnEmptyNodeFetchesNoUntrustedTimeBounds(t *testing.T) {
	simulate(t, 1, func(w *world) {
		old, peer := w.withNarrowBounds(2)
		n := w.started(store.Config{})
		offer, err := peer.Offer(ctx, today, peer.cell(today).Held, store.Terms{MaxBytes: 1 << 20})
		require.NoError(t, err)
		source, sent := offer.Parts[0], map[string]any{"Chain": offer.Chain, "Times": old.cell(today).Known.Times}
		raw := make([]byte, part.Bytes(source.Blocks))
		require.NoError(t, peer.ReadBlocks(ctx, today, source.Info.ID, source.Blocks, raw))
		require.NoError(t, n.Install(ctx, store.Slice{
			Source: source, Origin: originOf(decodedAs[store.Offer](t, sent)), Within: extent.All,
			Raw: func(yield func([]byte, error) bool) { yield(raw, nil) },
		}))
		n.checkHonest()
	})
}

func TestTimeBoundsThatCameDuringARollbackAreWidened(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _ := w.withNarrowBounds(2)
		n.kill()
		file, loaded, err := index.Load(n.disk.Dir(n.main, "data"), nil, n.main, 1)
		require.NoError(t, err)
		begun := []*index.Edit{{Disk: 1}} // release 0.6.0 has started, and has not rewritten the index
		require.NoError(t, file.Commit(begun, func() []*index.Edit { return loaded.Edits }))
		file.Close()
		n.start()
		n.checkHonest()
	})
}

func TestALastingRowDoesNotHaveEveryLaterDayWidened(t *testing.T) {
	for name, stored := range map[string]*extent.Day{"a lost index": nil, "as release 0.7.0 left it": new(extent.LastingDay)} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				require.NoError(t, n.append(w.newWrite(today, extent.All, 1), w.newWrite(extent.LastingDay, extent.All, 1)))
				n.kill()
				file, loaded, err := index.Load(n.disk.Dir(n.main, "data"), nil, n.main, 1)
				require.NoError(t, err)
				require.NoError(t, file.Commit([]*index.Edit{{Disk: 1, Distrusted: stored}}, func() []*index.Edit { return loaded.Edits }))
				file.Close()
				n.start()
				later := w.newWrite(today+1, extent.All, 1)
				require.NoError(t, n.append(later))
				n.start()
				noon := later.Day.Start() + (12 * time.Hour).Milliseconds()
				require.False(t, n.cell(later.Day).Known.During(noon, noon).HasWrite(extent.All, later.ID))
			})
		})
	}
}
