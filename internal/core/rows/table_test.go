package rows_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func numbered(i int) string { return rowstest.Labels("up", "i", strconv.Itoa(i)) }

func TestTableKeepsTenantsApart(t *testing.T) {
	table := rows.NewSeriesTable(0)
	a := table.Intern("a", numbered(1))
	require.Nil(t, table.Lookup("b", []byte(numbered(1))))
	require.NotEqual(t, a.Ref(), table.Intern("b", numbered(1)).Ref())
	require.Same(t, a, table.Lookup("a", []byte(numbered(1))))
}

func TestTableCopiesLabels(t *testing.T) {
	buf := []byte(numbered(1))
	found := make([]*rows.Handle, 3)
	rows.NewSeriesTable(0).InternAll("a", [][]byte{buf, nil, buf}, found)
	clear(buf)
	require.Equal(t, numbered(1), found[0].Labels())
	require.Nil(t, found[1])
	require.Same(t, found[0], found[2])
}

// Whatever the order, a lookup of many agrees with a map.
func TestLookupAllMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := rows.NewSeriesTable(0)
		model := map[[2]string]*rows.Handle{}
		for range 12 {
			tenant := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "tenant")
			var labels [][]byte
			for _, first := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 4).Draw(t, "runs") {
				for i := range rapid.IntRange(0, 150).Draw(t, "length") {
					labels = append(labels, []byte(numbered(first+i)))
				}
				if rapid.Bool().Draw(t, "gap") {
					labels = append(labels, nil)
				}
			}
			found, create := make([]*rows.Handle, len(labels)), rapid.Bool().Draw(t, "create")
			if create {
				table.InternAll(tenant, labels, found)
			} else {
				table.LookupAll(tenant, labels, found)
			}
			for i, s := range found {
				want := [2]string{tenant, string(labels[i])}
				if create && labels[i] != nil && model[want] == nil {
					require.Equal(t, want[0], s.Tenant())
					require.Equal(t, want[1], s.Labels())
					model[want] = s
				}
				require.Same(t, model[want], s)
			}
		}
	})
}

func TestAgeDropsIdleSeriesAndPacksTheFewThatTheyLeave(t *testing.T) {
	const count, margin = 3000, 200 // a page at the edge of a group has series of the next
	table := rows.NewSeriesTable(0)
	groups := map[string][]*rows.Handle{}
	for _, tenant := range []string{"looked up", "idle", "decoded", "sparse", "last"} {
		for i := range count {
			groups[tenant] = append(groups[tenant], table.Intern(tenant, numbered(i)))
		}
	}
	lookUp := func(tenant string, i int) *rows.Handle { return table.Lookup(tenant, []byte(numbered(i))) }
	var batch rows.Batch
	for _, h := range groups["decoded"] {
		batch.Add(h, 0, 0, "")
	}
	encoder, decoder, before := rows.NewEncoder(), rows.NewDecoder(table), table.Bytes()
	for range 2 {
		encoded, defined := encoder.Append(nil, batch.Pack())
		encoder.Confirm(defined)
		_, err := decoder.Decode(encoded)
		require.NoError(t, err)
		for i := range count {
			if lookUp("looked up", i); i%50 == 0 {
				lookUp("sparse", i)
			}
		}
		table.Age()
	}
	require.InEpsilon(t, before*2/5, table.Bytes(), 0.1)
	for i := margin; i < count-margin; i++ {
		require.Same(t, groups["looked up"][i], lookUp("looked up", i))
		require.Same(t, groups["decoded"][i], lookUp("decoded", i))
		require.Nil(t, lookUp("idle", i))
		require.Nil(t, lookUp("sparse", i))
	}
	dropped, again := groups["idle"][margin], table.Intern("idle", numbered(margin))
	require.Greater(t, again.Ref(), groups["last"][count-1].Ref(), "a ref is never used twice")
	require.True(t, dropped.Is(again))
}

func TestATableThatDropsAllTheTimeNeverGivesAnotherSeries(t *testing.T) {
	const maxBytes = 64 << 10
	table := rows.NewSeriesTable(maxBytes)
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			for round := range 200 {
				labels, found := make([][]byte, 100), make([]*rows.Handle, 100)
				for i := range labels {
					labels[i] = []byte(numbered((round*(worker+1)*37)%3000 + i))
				}
				table.InternAll("a", labels, found)
				for i, h := range found {
					assert.Equal(t, string(labels[i]), h.Labels())
				}
				if round%50 == worker {
					table.Age()
				}
			}
		})
	}
	group.Wait()
	table.Intern("a", numbered(-1))
	require.LessOrEqual(t, table.Bytes(), int64(maxBytes))
}

func TestTableStaysBoundedUnderChurn(t *testing.T) {
	const maxBytes, total = 100_000, 20_000
	table := rows.NewSeriesTable(maxBytes)
	busy := table.Intern("a", numbered(-1))
	for i := range total {
		table.Intern("a", numbered(i))
		require.Same(t, busy, table.Intern("a", busy.Labels()))
	}
	for i := 200; i < total-maxBytes/50; i++ { // the first are in the busy one's page
		require.Nil(t, table.Lookup("a", []byte(numbered(i))))
	}
}

func TestAPassingSeriesIsKeptOnlyWhenItReturns(t *testing.T) {
	table := rows.NewSeriesTable(0)
	table.Stores = func(extent.Range) extent.Ranges { return extent.RangesOf(rows.TenantRange("own")) }
	admit := func(tenant string) *rows.Handle {
		found := make([]*rows.Handle, 1)
		table.AdmitAll(tenant, [][]byte{[]byte(numbered(1))}, found)
		return found[0]
	}
	require.NotZero(t, admit("own").Ref())
	passing := admit("other")
	require.Equal(t, rows.NewSeries("other", numbered(1)), passing.Series())
	require.Zero(t, passing.Ref())
	require.Nil(t, table.Lookup("other", []byte(numbered(1))))
	require.NotZero(t, admit("other").Ref())
}

func TestDecodersGoStaleUnderChurnAlone(t *testing.T) {
	const tableBytes = 1 << 20
	table := rows.NewSeriesTable(tableBytes)
	take := func(d *rows.Decoder, from, to int) {
		for i := from; i < to; i++ {
			d.Remember([]*rows.Handle{table.Intern("a", numbered(i))})
		}
	}
	first := rows.NewDecoder(table)
	for range 100 {
		take(rows.NewDecoder(table), 0, 1000)
	}
	require.False(t, first.Stale(), "a series counts once, however many decoders have it")

	take(rows.NewDecoder(table), 1000, tableBytes/50)
	require.True(t, first.Stale())

	require.False(t, rows.NewDecoder(table).Stale())
}

func TestRationingSparesKnownSeriesAndOtherTenants(t *testing.T) {
	table := rows.NewSeriesTable(0)
	known := table.Intern("a", numbered(1))
	table.Ration(true)
	// flood returns a tenant's first new series that is not welcome, and its number.
	flood := func(tenant string) (*rows.Handle, int) {
		for i := 2; ; i++ {
			require.Less(t, i, 10_000)
			if s := table.Intern(tenant, numbered(i)); !table.Welcomes([]*rows.Handle{s}) {
				return s, i
			}
		}
	}
	fresh, first := flood("a")
	_, second := flood("b")
	require.Equal(t, first, second)
	require.Greater(t, second, 1000)
	for i := range 8 {
		_, second = flood(fmt.Sprint("c", i))
	}
	require.Equal(t, 2, second, "all rations together are bounded")
	require.True(t, table.Welcomes([]*rows.Handle{known, table.Intern("a", numbered(1))}))
	require.False(t, table.Welcomes([]*rows.Handle{known, fresh}))
	table.Ration(false)
	require.True(t, table.Welcomes([]*rows.Handle{known, fresh}))
}

func TestConcurrentInternsAgree(t *testing.T) {
	table := rows.NewSeriesTable(0)
	results := make([][]*rows.Handle, 4)
	var group sync.WaitGroup
	for worker := range results {
		group.Go(func() {
			for first := 0; first < 5000; first += 100 {
				labels, found := make([][]byte, 100), make([]*rows.Handle, 100)
				for i := range labels {
					labels[i] = []byte(numbered(first + i))
				}
				table.InternAll("a", labels, found)
				results[worker] = append(results[worker], found...)
			}
		})
	}
	group.Wait()
	for _, result := range results {
		for i, s := range result {
			require.Same(t, results[0][i], s)
			require.Equal(t, numbered(i), s.Labels())
		}
	}
}

func TestLongLabelsCountByTheirSize(t *testing.T) {
	const labelBytes = 60_000
	table, batch := rows.NewSeriesTable(32<<20), new(rows.Batch)
	table.Ration(true)
	for i := range int64(30) {
		batch.Add(table.Intern("a", rowstest.Labels("m", "long", fmt.Sprintf("%*d", labelBytes, i%3))), i, 0, "")
	}
	require.InEpsilon(t, 3*labelBytes, batch.Pack().Bytes(), 0.02)
	require.False(t, table.Welcomes(batch.Series[:3]))
	require.True(t, table.Welcomes(batch.Series[:1]))
}

func TestATableFindsItsSeriesByKey(t *testing.T) {
	table := rows.NewSeriesTable(0)
	for i := range 5000 {
		s := rows.NewSeries(fmt.Sprint("t", i%7), rows.EncodeLabels(labels.FromStrings("__name__", "up", "pod", fmt.Sprint(i/7))))
		require.Nil(t, table.WithKey(s.Key))
		require.Same(t, table.Intern(s.Tenant, s.Labels), table.WithKey(s.Key))
	}
}
