package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func seriesOf(table *rows.SeriesTable, n int) *rows.Handle {
	return table.Intern(fmt.Sprint("tenant", n%7), rows.EncodeLabels(labels.FromStrings("__name__", fmt.Sprint("m", n))))
}

func shards(n int) (table quorum.Table) {
	for _, keys := range extent.All.Split(n) {
		table = append(table, &quorum.Record{Keys: keys, Epoch: 1})
	}
	return table
}

func TestCutPutsEachRowInItsCellOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		interned, batch := rows.NewSeriesTable(0), new(rows.Batch)
		midnight := extent.Day(20000).Start()
		for i := range rapid.IntRange(1, 40).Draw(t, "rows") {
			batch.Add(seriesOf(interned, rapid.IntRange(0, 20).Draw(t, "series")), midnight+rapid.Int64Range(-1, 1).Draw(t, "time"), uint64(i), "")
		}
		seen, cells := map[uint64]bool{}, map[cell]bool{}
		for _, p := range cut(shards(rapid.IntRange(1, 9).Draw(t, "shards")).Overlapping(hull(batch)), batch) {
			require.False(t, cells[cell{p.record.Keys, p.day}], "one piece for each cell")
			cells[cell{p.record.Keys, p.day}] = true
			for i, row := range p.batch.Values {
				require.False(t, seen[row])
				seen[row] = true
				require.Same(t, batch.Series[row], p.batch.Series[i])
				require.Equal(t, batch.Times[row], p.batch.Times[i])
				require.True(t, p.record.Keys.Contains(p.batch.Series[i].Key))
				require.Equal(t, p.day, extent.DayOf(p.batch.Times[i]))
			}
		}
		require.Len(t, seen, batch.Len())
	})
}

func TestSpansTileATenantsShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, size := shards(rapid.IntRange(1, 200).Draw(t, "shards")), rapid.IntRange(2, 20).Draw(t, "size")
		hints := spans(table, size)
		if len(table) < size {
			require.Empty(t, hints)
			return
		}
		require.True(t, hints.Complete())
		total := 0
		for _, hint := range hints {
			n := len(table.Overlapping(hint.Keys))
			require.GreaterOrEqual(t, n, min(size/2, len(table)))
			require.LessOrEqual(t, n, size)
			total += n
		}
		require.Len(t, table, total, "no shard is in two spans")
	})
}

func TestAZonesNodesRelayAboutAsManySpansAsEachOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var zones [][]quorum.NodeID
		zoneOf := map[quorum.NodeID]int{}
		for z, size := range rapid.SliceOfN(rapid.IntRange(1, 40), 1, 5).Draw(t, "zones") {
			zones = append(zones, nil)
			for i := range size {
				n := quorum.NodeID(fmt.Sprint(z, "-", i))
				zones[z], zoneOf[n] = append(zones[z], n), z
			}
		}
		if len(zoneOf) < quorum.Replicas {
			t.Skip("a shard has three members")
		}
		hints := spans(shards(rapid.IntRange(2, 200).Draw(t, "shards")), 2)
		dealRelays(hints, zones, uint64(rapid.Uint32().Draw(t, "seed")))

		relayed := map[quorum.NodeID]int{} // for the routers of its own zone
		for _, hint := range hints {
			relays, served := bySeniority(hint), map[int]bool{}
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(relays))), quorum.Replicas)
			for _, n := range relays {
				if !served[zoneOf[n]] {
					served[zoneOf[n]] = true
					relayed[n]++
				}
			}
			require.Len(t, served, min(len(zones), quorum.Replicas))
		}
		for n, spans := range relayed {
			size := len(zones[zoneOf[n]])
			require.LessOrEqual(t, spans, (len(hints)+size-1)/size, n)
		}
	})
}

func TestOnlyABusySpanHasSeveralRelaysInAZone(t *testing.T) {
	zones := slices.Repeat([][]quorum.NodeID{make([]quorum.NodeID, 130)}, 3)
	require.Equal(t, 1, crewsFor(2500, 17, zones))
	require.Equal(t, 3, crewsFor(15_000, 17, zones))
	require.Equal(t, 7, crewsFor(100_000, 17, zones), "no node relays two spans")
	require.Equal(t, 1, crewsFor(100_000, 200, zones))
}

func TestACoordinatorStaysWhenAnotherMemberComesBack(t *testing.T) {
	for _, hint := range shards(20) {
		for i, n := range []quorum.NodeID{"a", "b", "c"} {
			hint.Members[i] = quorum.Member{Node: n, Since: 1}
		}
		before := bySeniority(hint)
		hint.Member(before[0]).Since = 2
		require.Equal(t, []quorum.NodeID{before[1], before[2], before[0]}, bySeniority(hint))
	}
}

func shipmentOf(encoder *rows.Encoder, interned *rows.SeriesTable) (*shipment, []rows.Defined) {
	var parcels []*parcel
	for i, record := range shards(2) {
		batch := new(rows.Batch)
		batch.Add(seriesOf(interned, i), 5, 6, "")
		parcels = append(parcels, &parcel{record: record, write: rows.Write{ID: extent.WriteID{Stream: 3, Seq: uint32(i + 1)}, Keys: record.Keys, Day: 4, Batch: batch.Pack()}})
	}
	return pack(encoder, new(recordCache), parcels)
}

func TestLabelsCrossALinkOnce(t *testing.T) {
	encoder, interned := rows.NewEncoder(), rows.NewSeriesTable(0)
	decoder := rows.NewDecoder(rows.NewSeriesTable(0))
	first, defined := shipmentOf(encoder, interned)
	_, err := unpack(decoder, new(recordCache), first)
	require.NoError(t, err)
	for _, d := range defined {
		encoder.Confirm(d)
	}

	second, _ := shipmentOf(encoder, interned)
	require.NotContains(t, string(second.Bytes), "__name__")
	parcels, err := unpack(decoder, new(recordCache), second)
	require.NoError(t, err)
	require.Equal(t, extent.WriteID{Stream: 3, Seq: 2}, parcels[1].write.ID)
	require.Equal(t, shards(2)[1].Keys, parcels[1].write.Keys)
	require.True(t, seriesOf(interned, 1).Is(parcels[1].write.Batch.Series[0]))

	_, err = unpack(rows.NewDecoder(rows.NewSeriesTable(0)), new(recordCache), second)
	require.ErrorIs(t, err, rows.ErrUnknownSeries, "a restarted peer asks for the labels again")
}

func FuzzUnpack(f *testing.F) {
	valid, _ := shipmentOf(rows.NewEncoder(), rows.NewSeriesTable(0))
	f.Add(valid.Bytes, 0, valid.Items[0].Size)
	f.Fuzz(func(t *testing.T, payload []byte, record, size int) {
		msg := &shipment{Records: valid.Records, Items: []item{{Record: record, Size: size}}}
		msg.Bytes = payload
		if parcels, err := unpack(rows.NewDecoder(rows.NewSeriesTable(0)), new(recordCache), msg); err == nil {
			require.NotContains(t, parcels[0].write.Batch.Series, (*rows.Handle)(nil))
		}
	})
}

func TestHedgesAreEarnedByWrites(t *testing.T) {
	var h hedging
	for range hedgeBurst {
		require.True(t, h.spend())
	}
	require.False(t, h.spend())
	for range writesPerHedge {
		h.observe(0)
	}
	require.True(t, h.spend())
	require.False(t, h.spend())
}

func TestAWriteFromBeforeASplitKeepsItsKeys(t *testing.T) {
	table, batch := rows.NewSeriesTable(1<<20), &rows.Batch{}
	child := &quorum.Record{Keys: extent.All.Split(2)[1], Epoch: 9}
	msg, _ := pack(rows.NewEncoder(), &recordCache{}, []*parcel{{record: child, write: rows.Write{Keys: extent.All, Batch: batch.Pack()}}})
	parcels, err := unpack(rows.NewLinkDecoder(table, leastSendersBytes), &recordCache{}, msg)
	require.NoError(t, err)
	require.Equal(t, extent.All, parcels[0].write.Keys)
}
