package memo

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func exemplarsOf(s *store, tenant string) []Exemplar {
	return s.find(&Query{Tenant: tenant, Series: []string{""}, MaxTime: math.MaxInt64}, 0).Batch.Exemplars
}

func TestAFloodCostsOnlyItsOwnTenantsOldestExemplars(t *testing.T) {
	s := &store{maxBytes: 100 * entryBytes, tenants: map[string]*kept{}}
	for i := range int64(10) {
		s.add("quiet", &Batch{Exemplars: []Exemplar{{Time: i}}}, 0)
	}
	s.add("loud", &Batch{Metadata: []Metadata{{Metric: "up"}}}, 0)
	for i := range int64(1000) {
		s.add("loud", &Batch{Exemplars: []Exemplar{{Time: i}}}, 0)
		require.LessOrEqual(t, s.bytes.Load(), s.maxBytes)
	}
	require.Len(t, exemplarsOf(s, "quiet"), 10)
	require.EqualValues(t, 999, exemplarsOf(s, "loud")[0].Time)
	require.Len(t, s.find(&Query{Tenant: "loud"}, 0).Batch.Metadata, 1)
}

func TestWhatIsNoLongerSentOrIsDeletedIsForgotten(t *testing.T) {
	s := &store{maxBytes: 1 << 20, tenants: map[string]*kept{}}
	s.add("acme", &Batch{Metadata: []Metadata{{Metric: "gone"}, {Metric: "up"}}, Exemplars: make([]Exemplar, 1)}, 0)
	s.add("acme", &Batch{Metadata: []Metadata{{Metric: "up"}}}, 1000)
	s.expire("acme", 0, metadataLifetime.Milliseconds()+1, deletedBy(nil))
	require.Equal(t, []Metadata{{Metric: "up"}}, s.find(&Query{Tenant: "acme"}, 0).Batch.Metadata)
	require.Len(t, exemplarsOf(s, "acme"), 1)

	s.expire("acme", math.MaxInt64, 0, deletedBy(nil))
	require.Empty(t, s.tenants)
	require.Zero(t, s.bytes.Load())
}

func TestRepeatsOfAnExemplarTakeNoRoom(t *testing.T) {
	s := &store{maxBytes: 1 << 30, tenants: map[string]*kept{}}
	s.add("acme", &Batch{Exemplars: []Exemplar{{Time: 1}}}, 0)
	s.add("acme", &Batch{Exemplars: make([]Exemplar, 2*maxExemplars)}, 0)
	require.EqualValues(t, 2*entryBytes, s.bytes.Load())
	require.Equal(t, []Exemplar{{}, {Time: 1}}, exemplarsOf(s, "acme"))
}
