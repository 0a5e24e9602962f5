package extent

import (
	"encoding"
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestValuesSurviveCBORAndJSON(t *testing.T) {
	type message struct {
		Key    Key
		Range  Range
		Ranges Ranges
		Day    Day
		Write  WriteID
		IDs    IDs
		Known  Known
	}
	rapid.Check(t, func(t *rapid.T) {
		e := models.Draw(t, "extent").extent()
		keys, _ := drawBox(t, 1)
		day := rapid.SampledFrom([]Day{MinDay, -1, today, MaxDay}).Draw(t, "day")
		sent := message{keys.Last, keys, e.Keys(), day, WriteID{streams[2], 1}, e.IDs(), Known{e, knownOf(drawWrites(t, day)).Times}}

		var viaCBOR, viaJSON message
		b, err := cbor.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(b, &viaCBOR))
		require.Equal(t, sent, viaCBOR)
		b, err = json.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(b, &viaJSON))
		require.Equal(t, sent, viaJSON)
	})
}

const (
	lowHalf  = "00000000000000000000000000000000 7fffffffffffffffffffffffffffffff "
	highHalf = "80000000000000000000000000000000 ffffffffffffffffffffffffffffffff "
	streamA1 = " 00 00000000000000a1 "
)

func unhex(t testing.TB, s string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(s, " ", ""))
	require.NoError(t, err)
	return b
}

// TestDocumentedExample pins the bytes shown in docs/formats/extent.md.
func TestDocumentedExample(t *testing.T) {
	e := Of(All.Split(2)[0], IDsOf(Run{0xa1, 1, 4}, Run{0xa1, 7, 9}))
	require.Equal(t, unhex(t, lowHalf+"02"+streamA1+"01 03 02 02"), e.Append(nil))
}

func TestOnlyCanonicalExtentsDecode(t *testing.T) {
	for name, bytes := range map[string]string{
		"cut short":         lowHalf + "01" + streamA1 + "01",
		"no runs":           lowHalf + "00",
		"too few runs":      lowHalf + "02" + streamA1 + "01 00",
		"padded varint":     lowHalf + "01" + streamA1 + "8100 00",
		"seq overflows":     lowHalf + "01" + streamA1 + "ffffffff0f 01",
		"no stream":         lowHalf + "01 01 00",
		"stream repeated":   lowHalf + "02" + streamA1 + "01 00" + streamA1 + "05 00",
		"backward range":    strings.Repeat("ff", 16) + strings.Repeat("00", 16) + "01" + streamA1 + "01 00",
		"spans not sorted":  highHalf + "01" + streamA1 + "01 00" + lowHalf + "01" + streamA1 + "02 00",
		"spans not joined":  lowHalf + "01" + streamA1 + "01 00" + highHalf + "01" + streamA1 + "01 00",
		"spans overlapping": lowHalf + "01" + streamA1 + "01 00" + lowHalf + "01" + streamA1 + "02 00",
	} {
		var e Extent
		require.ErrorIs(t, e.UnmarshalBinary(unhex(t, bytes)), ErrMalformed, name)
		require.True(t, e.IsEmpty(), name)
	}
}

// FuzzDecode checks that whatever decodes is the one encoding of a canonical value.
func FuzzDecode(f *testing.F) {
	known := fleetKnown().Clip(All.Split(30)[0])
	known.Times = Times{}.With(known.Extent.IDs(), today.Start(), today.Start()+20*minute)
	for _, value := range []encoding.BinaryMarshaler{All.Last, All, known.Extent.Keys(), known.Extent.IDs(), known.Extent, known.Times, known} {
		seed, err := value.MarshalBinary()
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var (
			ranges Ranges
			ids    IDs
			e      Extent
			times  Times
		)
		for _, value := range []interface {
			encoding.BinaryMarshaler
			encoding.BinaryUnmarshaler
		}{new(Key), new(Range), &ranges, &ids, &e, &times, new(Known)} {
			if err := value.UnmarshalBinary(b); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
				continue
			}
			again, err := value.MarshalBinary()
			require.NoError(t, err)
			require.Equal(t, string(b), string(again))
		}
		require.Equal(t, RangesOf(ranges...), ranges)
		require.Equal(t, IDsOf(ids.Runs()...), ids)
		var rebuilt Extent
		for _, s := range e.Spans() {
			rebuilt = rebuilt.Union(Of(s.Keys, IDsOf(s.IDs.Runs()...)))
		}
		require.Equal(t, rebuilt, e)
		var builder TimesBuilder
		builder.Merge(times)
		require.Equal(t, builder.Build(), times)
	})
}
