package fetch

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func fullOffer() store.Offer {
	keys := extent.UpTo(extent.Key{Hi: 9})
	writes := func(seq uint32) extent.Extent { return extent.OfWrite(keys, extent.WriteID{Stream: 7, Seq: seq}) }
	return store.Offer{
		Parts: []store.OfferedPart{{
			Info:    part.Info{ID: 1 << 63, Day: -3, Keys: extent.All, Extent: writes(1), MinTime: -4, MaxTime: 5, Rows: 6, Series: 7, Size: 1 << 40},
			Tenants: []string{"a", "\xff"}, Whole: true,
			Blocks: part.Blocks{{Keys: keys, Offset: 1, Size: 2, Checksum: 3, MinTime: 4, MaxTime: 5, Rows: 6, Series: 7}},
			Sieve:  &store.Sieve{Part: 8, Keys: keys, Periods: extent.Periods{{MinTime: -1 << 63, MaxTime: 1<<63 - 1}}},
		}},
		Chain: []lineage.Claim{{
			Kind: lineage.Fold, Roots: writes(2), Inputs: []lineage.PartID{1, 2},
			Outputs: []lineage.Output{{Part: 3, Keys: extent.Ranges{keys}}}, Node: "n1", At: 4,
		}},
		Times: extent.AllDay(writes(3)).Times, Trusted: true, Logged: writes(4), LoggedRows: 5, LoggedBytes: 6, Unflushed: writes(7),
		Pieces: []extent.Range{extent.All}, PiecesRows: 8, Flushing: true,
	}
}

// requireAllSet makes a new field of an offer fail the test until it is packed too.
func requireAllSet(t *testing.T, v reflect.Value, name string) {
	require.False(t, v.IsZero(), name)
	switch v = reflect.Indirect(v); {
	case v.Kind() == reflect.Slice:
		requireAllSet(t, v.Index(0), name)
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[extent.Range]():
		for field, value := range v.Fields() {
			if field.IsExported() && field.Tag.Get("cbor") != "-" { // those travel apart
				requireAllSet(t, value, name+"."+field.Name)
			}
		}
	}
}

func TestPackedOffersHaveEveryField(t *testing.T) {
	offers := []store.Offer{fullOffer(), {}, {Parts: []store.OfferedPart{{Blocks: part.Blocks{}}}}}
	requireAllSet(t, reflect.ValueOf(offers), "Offer")
	packed := packOffers(nil, offers)
	got, err := unpackOffers(packed)
	require.NoError(t, err)
	for n := range packed {
		_, err := unpackOffers(packed[:n])
		require.Error(t, err, "%d bytes", n)
	}
	clear(packed)
	require.Equal(t, offers, got)
}

func FuzzPackedOffers(f *testing.F) {
	f.Add(packOffers(nil, []store.Offer{fullOffer()}))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if offers, err := unpackOffers(packed); err == nil {
			again, err := unpackOffers(packOffers(nil, offers))
			require.NoError(t, err)
			require.Equal(t, offers, again)
		}
	})
}
