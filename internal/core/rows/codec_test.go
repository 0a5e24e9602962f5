package rows_test

import (
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func batches(table *rows.SeriesTable) *rapid.Generator[*rows.Batch] {
	return rowstest.Batches(rapid.Custom(func(t *rapid.T) *rows.Handle {
		tenant := rapid.SampledFrom([]string{"a", "aa", "b"}).Draw(t, "tenant")
		labels := rowstest.Labels("up", "x", strings.Repeat("x", rapid.IntRange(0, 150).Draw(t, "length")))
		if rapid.IntRange(0, 4).Draw(t, "interned") == 4 {
			return rows.NewSeries(tenant, labels).Handle()
		}
		return table.Intern(tenant, labels)
	}), rapid.OneOf(rapid.Int64Range(0, 2), rapid.Int64()))
}

// Messages are lost, doubled and reordered, and either end forgets. A batch
// then either decodes exactly or is refused, and only after a restart.
func TestCodecOverAnUnreliableLink(t *testing.T) {
	type message struct {
		bytes    []byte
		defined  rows.Defined
		rows     []rowstest.Row
		restarts int // of the decoder, when the encoder was last reset
	}
	rapid.Check(t, func(t *rapid.T) {
		table := rows.NewSeriesTable(0)
		encoder, decoder := rows.NewEncoder(), rows.NewDecoder(rows.NewSeriesTable(0))
		var sent []message
		var reused rows.Batch
		var restarts, resetAt int
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				b := batches(table).Draw(t, "batch")
				bytes, defined := encoder.Append(nil, b.Pack())
				sent = append(sent, message{bytes, defined, rowstest.List(b), resetAt})
			},
			"deliver": func(t *rapid.T) {
				if len(sent) == 0 {
					return
				}
				m := sent[rapid.IntRange(0, len(sent)-1).Draw(t, "message")]
				b, err := decoder.Decode(m.bytes)
				if err != nil {
					require.ErrorIs(t, err, rows.ErrUnknownSeries)
					require.Less(t, m.restarts, restarts)
					encoder.Reset()
					resetAt = restarts
					return
				}
				require.Equal(t, m.rows, rowstest.List(b.Unpack()))
				require.NoError(t, decoder.Unpack(m.bytes, &reused))
				require.Equal(t, m.rows, rowstest.List(&reused))
				encoder.Confirm(m.defined)
			},
			"restart the decoder": func(*rapid.T) {
				decoder = rows.NewDecoder(rows.NewSeriesTable(0))
				restarts++
			},
			"age the table": func(*rapid.T) { table.Age() },
		})
	})
}

// This is the example in docs/formats/batch.md.
func TestBatchLayout(t *testing.T) {
	table := rows.NewSeriesTable(0)
	b := new(rows.Batch)
	b.Add(table.Intern("t", rowstest.Labels("up")), 1000, math.Float64bits(1), "")
	b.Add(table.Intern("t", rowstest.Labels("uq")), 1000, 0, rows.EncodeExtra(rows.Extra{Start: 5}))
	const rowBytes = "02" + "0602" + "12" + "3ff0" + "d00f" + "20" + "02010a"

	encoder := rows.NewEncoder()
	first, defined := encoder.Append(nil, b.Pack())
	require.Equal(t, "02"+"02"+
		"02"+"00000174"+"000010"+hex.EncodeToString([]byte(b.Series[0].Labels()))+
		"02"+"010000"+"0f000171"+rowBytes, hex.EncodeToString(first))

	encoder.Confirm(defined)
	second, _ := encoder.Append(nil, b.Pack())
	require.Equal(t, "02"+"00"+rowBytes, hex.EncodeToString(second))

	decoder := rows.NewDecoder(table)
	require.NoError(t, decoder.Learn(first))
	decoded, err := decoder.Decode(second)
	require.NoError(t, err)
	require.Equal(t, b, decoded.Unpack())
}

func TestOnlyALinkDecoderForgets(t *testing.T) {
	table, encoder := rows.NewSeriesTable(0), rows.NewEncoder()
	log, link := rows.NewDecoder(table), rows.NewLinkDecoder(table, 100)
	encode := func(i int) []byte {
		b := new(rows.Batch)
		b.Add(table.Intern("a", numbered(i)), 0, 0, "")
		bytes, defined := encoder.Append(nil, b.Pack())
		encoder.Confirm(defined)
		return bytes
	}
	for i := range 1000 {
		bytes := encode(i)
		require.NoError(t, log.Learn(bytes))
		require.NoError(t, link.Learn(bytes))
	}
	_, err := log.Decode(encode(0))
	require.NoError(t, err)
	_, err = link.Decode(encode(0))
	require.ErrorIs(t, err, rows.ErrUnknownSeries)
}

func FuzzDecodeBatch(f *testing.F) {
	for seed := range 8 {
		bytes, _ := rows.NewEncoder().Append(nil, batches(rows.NewSeriesTable(0)).Example(seed).Pack())
		f.Add(bytes)
	}
	f.Fuzz(func(t *testing.T, bytes []byte) {
		b, err := rows.NewDecoder(rows.NewSeriesTable(0)).Decode(bytes)
		var unpacked rows.Batch
		if require.Equal(t, err, rows.NewDecoder(rows.NewSeriesTable(0)).Unpack(bytes, &unpacked)); err != nil {
			return
		}
		require.Equal(t, rowstest.List(b.Unpack()), rowstest.List(&unpacked))
		bytes, _ = rows.NewEncoder().Append(nil, b)
		again, err := rows.NewDecoder(rows.NewSeriesTable(0)).Decode(bytes)
		require.NoError(t, err)
		require.Equal(t, rowstest.List(b.Unpack()), rowstest.List(again.Unpack()))
	})
}
