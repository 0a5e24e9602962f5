package parse_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestAnOTLPFieldInPiecesIsRefused(t *testing.T) {
	field := func(number protowire.Number, inner ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(inner...))
	}
	fixed := func(number protowire.Number) []byte {
		return protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), 1)
	}
	send := func(data []byte) error {
		c := parse.NewCollector(rows.NewSeriesTable(0), anyTime)
		defer c.Close()
		return c.OTLP(t.Context(), field(1, field(2, field(2, field(1, []byte("m")), data))), false)
	}
	gauge := func(more ...[]byte) []byte { return field(5, field(1, fixed(6), slices.Concat(more...))) }
	histogram := func(point ...[]byte) []byte { return field(9, field(1, point...)) }
	labelled := func(value ...[]byte) []byte { return gauge(field(7, field(1, []byte("k")), field(2, value...))) }
	one, list := protowire.AppendFixed64(nil, 1), field(5, field(1, field(1, []byte("a"))))

	for name, c := range map[string]struct{ whole, pieces []byte }{
		"gauge":           {gauge(), slices.Concat(gauge(), gauge())},
		"bucket_counts":   {histogram(field(6, one, one)), histogram(field(6, one), field(6, one))},
		"explicit_bounds": {histogram(fixed(7), fixed(7)), histogram(fixed(7), field(7, one))},
		"array_value":     {labelled(list), labelled(list, list)},
	} {
		require.NoError(t, send(c.whole), name)
		require.ErrorContains(t, send(c.pieces), "the field "+name+" comes in several pieces")
	}
	group := protowire.AppendTag(protowire.AppendTag(nil, 99, protowire.StartGroupType), 99, protowire.EndGroupType)
	require.ErrorContains(t, send(slices.Concat(gauge(), group, gauge())), "protobuf group")
}
