package control

import (
	"bytes"
	"reflect"
	"strconv"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func formed(nodes int) *draft {
	d := (&state{nodes: map[quorum.NodeID]*nodeEntry{}}).draft(0)
	for i := range nodes {
		id := quorum.NodeID("n" + strconv.Itoa(i))
		d.editNode(id).Node = quorum.Node{ID: id, Zone: strconv.Itoa(i % 3), Epoch: d.nextEpoch()}
	}
	d.found(placement.Form(d.nodesSince(0), 8, 1))
	return d
}

func stored(t testing.TB, d *draft) []Entry {
	entries, _ := d.finish(checksumsOf(nil))
	sorted, err := NewMemoryKV(entries...).Load(t.Context())
	require.NoError(t, err)
	return sorted
}

func TestStateSurvivesStorage(t *testing.T) {
	d := formed(5)
	d.edit(d.table[3], func(r *quorum.Record) { d.doubt(r, "a cause", "n1") })
	s, err := decodeState(stored(t, d))
	require.NoError(t, err)
	require.Equal(t, d.state, *s)
}

func TestDamagedEntriesAreNoticed(t *testing.T) {
	entries := stored(t, formed(3))
	last := entries[len(entries)-1]
	for i := range last.Value {
		last.Value[i] ^= 1
		_, err := Serial(entries)
		require.ErrorContains(t, err, last.Key)
		last.Value[i] ^= 1
	}
	_, err := Serial(entries[:len(entries)-1])
	require.ErrorContains(t, err, "do not tile")

	entries[1].Value = entries[2].Value
	var text bytes.Buffer
	require.ErrorContains(t, Dump(&text, entries), "node/n0: bad checksum")
	require.Contains(t, text.String(), `node/n1 {"Node":{"ID":"n1"`)
}

func FuzzDecodeEntry(f *testing.F) {
	for _, e := range stored(f, formed(3))[:5] {
		f.Add(e.Key, e.Value[headerBytes:len(e.Value)-checksumBytes])
	}
	f.Add("0", []byte("\xc30")) // well formed, but a tag of the wrong type
	f.Fuzz(func(t *testing.T, key string, body []byte) {
		_, _ = Serial([]Entry{{key, body}})
		if _, err := cbor.Marshal(cbor.RawMessage(body)); len(body) > 0 && err == nil { // past the checksum
			if v, err := decodeEntry(encodeEntry(formatVersion, key, cbor.RawMessage(body))); err == nil {
				require.NotNil(t, v)
			}
		}
	})
}

func TestRecordsSurviveTheWire(t *testing.T) {
	require.Equal(t, 9, reflect.TypeFor[quorum.Record]().NumField(), "plain must look at every field that is sent")
	records := wire.Records(formed(4).table)
	records[1].Move = &quorum.Move{Leaving: "n0", Joining: "n9"}
	records[2].Members[1].Forgetful = true
	records[3].Members[2].Since, records[3].Members[2].Fence = 1<<40, 7
	records[4].Former = []quorum.NodeID{"n8"}
	records[3].Era, records[4].Era = 1<<63, 5
	records[5].Members[0].Earlier = &quorum.Proof{Keys: records[5].Keys, Since: 3}
	for _, sent := range []wire.Records{nil, records} {
		data, err := cbor.Marshal(wire.Update{Records: sent})
		require.NoError(t, err)
		var got wire.Update
		require.NoError(t, cbor.Unmarshal(data, &got))
		require.Equal(t, sent, got.Records)
	}
}

func FuzzRecords(f *testing.F) {
	data, err := wire.Records(formed(3).table[:2]).MarshalCBOR()
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var records wire.Records
		if records.UnmarshalCBOR(data) == nil {
			require.NotContains(t, records, (*quorum.Record)(nil))
		}
	})
}

// BenchmarkSendTable encodes and decodes the records of 1,000 nodes, as each start does.
func BenchmarkSendTable(b *testing.B) {
	table := formed(1000).table
	for name, v := range map[string]any{"packed": new(wire.Records(table)), "generic": &table} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				data, err := cbor.Marshal(v)
				require.NoError(b, err)
				require.NoError(b, cbor.Unmarshal(data, reflect.New(reflect.TypeOf(v).Elem()).Interface()))
				b.ReportMetric(float64(len(data)), "bytes")
			}
		})
	}
}
